# One scan for an event, and a lighter leader

**Problem.** [Stencils and shapes](event-columns.md) were quick only while senders kept to a few forms of event. With a thousand spellings, decoding and storing one
took 5.9 µs where Meterline's took 0.55. A leader scanned `data` a second time. Three nodes stopped at 3.6M events a second with most cores idle.

**Result.** Varied events cost a quarter of that. **Meterline's cost no less, and up to a seventh more in these stages.** A leader's thread has lost hashing and packing.

## How it was measured

[Stages](one-scan/Stages.java) runs in [InTurn](event-columns/InTurn.java), with two builds taking turns in one JVM. The machine was shared, and the same code took from
134 to 282 ns at different times. So compare only within a table. Figures are ns an event, from one run each, without the store of identities.

## What is built

- **One scanner** reads any order, spacing, escapes and nesting. It only accepts or gives up. The general parser still defines the rules, words every refusal and unwraps
  data. A fuzz test holds the two to the same bytes. In a check against the build before, 102,478 odd or damaged bodies gave the same verdicts, fingerprints and fields.
- **Cuts** travel with an event: three bytes for each value, which say where it lies. A node checks a client's cuts against its own scan.
- **Pieces** replace shapes. A piece is a key with a common value, a scale, a pattern of hex digits or a prefix. So a new order of fields defines almost nothing,
  and a small block pays for no columns of fields.
- **A large run** is read and hashed by the thread that received it, and packed by a helper while the leader judges the next.
- **The send window** follows the rate. At 4 MiB for each gateway and log, 165 bytes an event and 60 ms for a verdict, it allowed 3.8M events a second, by calculation, which is about the old cap.

## What each change gained

| Varied senders | Decode | Judge | Cut | Job that reads two fields | Check a client's | Bytes stored |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2,409 | 3,078 | 442 | 342 | 637 | 158 |
| The scanner (decode, check); cuts and pieces (the rest) | 848 | 554 | 55 | 236 | 384 | 140 |

Most of the 140 bytes are free text, which nothing compresses, so the aim of half was missed.

| Meterline | Decode | Judge | Cut | Job | Check | Bytes stored |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 134 | 176 | 29 | 23 | 31 | 38.3 |
| Scanner, cuts and pieces | 166 | 151 | 18 | 50 | 66 | 41.9 |
| Usual pieces and ids' prefixes left out; one loop for all columns | 163 | 201 | 22 | 44 | 66 | 38.1 |

A later set had a sum of 495 before and 486 after for the first three columns. Trying the lead that followed last time, with a quicker table of words, took judging from 215 to 192.
In two last sets, copying a short text as four words took decoding and judging together from 439 to 418. A loop for each column gave 416, and was not kept.

With helpers and without, two clusters that began with one log worked off a backlog side by side. They carried 2.48M and 1.89M events a second, at 2.36 and 2.44 CPU-seconds a million.
At 1M a second on six cores, the last two phases cost 2.66 and 3.12 with helpers, and 2.85 and 3.00 without, which shows no difference. In all four runs the young cluster fell seconds behind.
The highest rate on 32 cores was not measured again. There, before the helpers, a leader's thread spent 155 ns on packing, 140 on reading and hashing, and about 225 on the rest.
The cluster cost 2.44 and the generator 1.25, so 10M events a second would need 37 cores.

## What lost

**Stored blocks made at the gateway** were not built. Each gateway would define each name in each log, or each block would define its own, and a block has 1 to 1,000 events.
Only numbering pieces at the gateway would keep the disk's bytes. Its upper bound was measured by a scanner that checks `data` and then drops it: 1.39 CPU-seconds a million
against 1.59, of which 0.05 was the job finding no fields. We expected under half of that from a real one, which must carry its dictionary through retries, splits and relays.
It is the largest step left for Meterline.

| Try | Result |
| --- | --- |
| Expecting the last event's keys ([a patch](one-scan/expected-keys.patch)) | Decoding 217 against 208; varied, 798 against 727 |
| Finding a string's end 16 bytes at a time, without a branch | 208 against 209; varied, 727 against 673 |
| `Unsafe` for words | 237 against 223, and 211 against 211 |
| A loop of its own for each kind of name's hashes | Judging 209 against 201 |
| Higher limits for inlining | 214 against 212 |

## Wrong guesses

- That the second scan was a leader's main cost for regular events. Finding the values a column at a time was cheap. Packing them is the cost, and it is no less by rows.
- That a scanner with no learning would match stencils on one form. It must find each key, and look for its repeat.
- That a scanner may give up on anything. A node must confirm every true cut, and at first it took the keys `a` and `a\0` for a repeat, and so refused a Java client's valid event. `EventDataCutsTest` shows it.
- That the send window was the only cap. With 32 MiB, three nodes carried 4.6M events a second on 32 cores, and the busiest leader's thread was 91% busy.
