# Reading CloudEvents JSON: our own scanner instead of Jackson

## The problem

The whole cluster may spend 3 CPU-microseconds on a 240-byte JSON event, so decoding should take well under one. And one
bad event must cost its batch nothing else, with every verdict in the right place: a client matches results to events by
position.

## What was built

**Jackson's streaming parser** came first (`cloudevents-decoder/jackson/`). A parser cannot go on after a syntax error,
and real senders make some: Python's `json.dumps` writes `NaN`, and a Latin-1 name is not UTF-8. So after an error the
body was cut into objects by counting quotes and braces, and each got a parser of its own. Overlong UTF-8 and lone
surrogates were checked in a second pass over the bytes.

It passed all 57 written cases, and agreed with a tree-based reading on 300,000 damaged single events. Then the fuzzer's
second property, that a damaged event never costs its neighbours, failed within 21 ms. The cutter had lost its place in
a damaged event and found it again later, so the valid event after it was swallowed. The reply would have had fewer
results than the request had events, and any later verdict would have been read as another event's.

The wrong guess was that recovery could be added from outside the parser. It needs the grammar: a bad *token* leaves the
structure certain, and bad *structure* leaves nothing certain.

**A scanner of our own** (`JsonScanner`) makes that distinction. A bad token is noted against the present event and the
scan goes on. Bad structure refuses an array whole, with nothing taken; JSON Lines falls back to its line breaks. Strings
without escapes are found eight bytes at a time and never copied or turned into chars. Anything else goes through the
JDK's strict UTF-8 decoder. Members that Switchyard does not interpret are copied into `rest` as they were spelled.

## Numbers

`cloudevents-decoder/DecodeCost.java`: thread CPU time for each 240-byte event, 1,000 a body, JDK 17, on a shared 32-core
VM. Each figure is one run's median of 15 rounds.

| | load average 6 | load average 50, three runs | bytes allocated |
| --- | --- | --- | --- |
| Jackson `readTree` alone, no validation or output | 695 ns | | 1,391 |
| Jackson tokens alone, no text read | 426 ns | | 0 |
| Decoder on Jackson streaming | 830 ns | 813, 863, 961 | 986 |
| Decoder on the scanner | 383 ns | 411, 485, 509 | 151 to 175, of which 150 is the output |
| The same, comparing short keys as one word (kept) | | 377, 393, 441 | 151 |
| The same, reading a UUID's digits once instead of twice (dropped) | | 368, 444, 556 | |

With one event a body the decoders took 1,393 and 948 ns, which is small beside the request around it.

The whole scanner-based decoder costs about as much as Jackson takes to pass over the tokens. Another wrong guess:
streaming was expected to allocate nothing, and allocated nearly 1 KB an event. The likely cause is that Jackson gives
byte offsets, which copying members needs, as a location object for each key.

A profile of a node put 20% of its HTTP time in `Arrays.equals` on keys, and 7% in UUID digits. Neither change gave
anything like that; the second was lost in the noise. So was comparing keys of 8 to 16 bytes as two words (381, 385 and
396 ns against 359, 414 and 489), which was dropped too.

The output buffer was first sized at 5/8 of the body, which suited the events above. The load generator's events keep
more of their bytes, so it grew during a request, and that took 7% of a node's HTTP time. It now has the body's size.

In `bench --via http`, flat out with 1,000 events a request, reading, decoding and answering HTTP took 21 to 22% of one
node's CPU samples. The machine was oversubscribed (load average 90 to 340), and the whole cluster cost 3.9 to 4.1
CPU-seconds a million events in three runs, before the change to the buffer.

## The price

About 400 lines of JSON grammar are ours to keep right. `CloudEventsFuzzTest` holds them to Jackson's strict tree
reading: same events accepted, same fields, same `rest`. It runs 20,000 seeded events in the suite, and passed 300,000
(`-Dfuzz.rounds`). Workers still parse `rest` with Jackson.

## Choices about meaning

- JSON inside `data_base64` or a string is read as the data, whatever type it declares. The official SDKs wrap a payload
  that they are handed as bytes, and treating it as opaque would accept the event and bill zero.
- A repeated key is refused at any depth. Readers disagree on which one wins, and a bill should not depend on that.
- Fractions of a nanosecond are dropped, not rounded, so `59.9999999999` stays in its minute.

## Stencils

Decoding was still a quarter of a node's CPU over HTTP, and most of it went on keys, commas and constants that a sender
never changes. So the decoder now cuts a *stencil* from an event that the parser has accepted: its text with the values taken
out. A later event is compared with it 16 bytes at a time, and only its values are checked, by the parser's own routines.
Whatever differs goes to the parser, which alone refuses events. Nothing is built in about order or spacing.

`cloudevents-decoder/StyleCost.java`, ns for each event, one run each on a busy machine where runs differ by a quarter. The
styles copy each sender's key order and spacing.

| events written | parser alone, two runs | first stencil | kept |
| --- | --- | --- | --- |
| as the load generator does | 396, 301 | 261 | 218 |
| as `json.dumps` does | 351, 401 | 275 | 224 |
| in two SDK-like orders | 381 to 397 | 262 | 216 |
| in 4 forms, mixed | 392, 389 | 302 | 313 |
| in 20 forms, mixed | 395, 386 | 433 | 399 |
| with keys shuffled in each | 483, 374 | 483 | 370 |
| with an escape in each | 661, 713 | 529 | 602 |

The first stencil looped over each stretch's words and switched on each value's role. I expected it to cut two thirds, and it
cut one. The kept one compares two masked words with no loop, finds all the values first and reads them afterwards, and reads
digits eight at a time. In a process that sees only one style it takes 134 ns.

A stencil that fails late costs more than it could save, so each thread keeps a credit, which fits earn and misses spend.
Without credit it tries none until its next cut, one event in 64.

The fuzzer holds stencils to the same tree reading as the parser.

### What the whole cluster gained

`bench --via http --windows 10s,20s --seconds 15`, flat out on 8 cores, in alternate runs. "After" has stencils, decoding on the
network thread and the [router's single owner](routing-and-failover.md#who-copies-events-into-chunks), and nothing else. The Java
client cost 0.69 there.

| CPU-s for a million events | before | after | cut in the part above 0.69 |
| --- | --- | --- | --- |
| 1,000 events a request | 1.61, 1.58, 1.49 | 1.37, 1.39, 1.36 | 24% |
| `--connections 4000 --batch 1-100` | 2.40, 2.42 | 2.27, 2.29 | 8% |

The aim was a third, and was missed. Shares of a profile had promised about 30% for small requests, and the totals did not bear
that out. On a slower, fully loaded machine the medians of three runs went from 4.57 to 3.95 and from 6.67 to 5.97, both over the
target of 3. Part of the difference is not HTTP's: the generator's JSON events carry 31 bytes of `data` into the log, and its
binary events carry none. Untried: a native transport, reusing body buffers, and a shorter reply for a batch that is all accepted.
