# Should a leader scan `data` a second time?

**Problem.** After [columns](event-columns.md), decoding, sorting by log, judging and two followers' hashing still took a quarter of all CPU, identities'
storage aside. The node that receives an event finds the values of its `data`, and then the leader finds them again. We expected that removing the second
scan would halve this quarter.

**Result.** It would save about a twentieth of that quarter, so events still travel as rows with their `data` as text. Plainer loops and a head of fixed length saved a sixth.

## How it was measured

These VMs have no performance counters, and one loop's time varies by half with its neighbours. So [InTurn](event-columns/InTurn.java) loads several builds into one JVM, and
runs [Stages](event-columns/Stages.java) for each in turns of a few milliseconds. Two copies of the same code then agree within about 5%. Figures are ns an event on a
Zen 5 VM, for one log of 13,000 tenants, or 130,000 with mixed forms. Compare only within a table.

## What each change gained

One form of event, the mean of two runs:

| Change | Decode | Sort by log | Judge | Cut the entry | Sum | Bytes sent |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 396 | 38 | 442 | 66 | 942 | 154 |
| Fewer instructions; a field at a time | 346 | 37 | 427 | 43 | 853 | 154 |
| A head of fixed length, as a trial | 319 | 18 | 393 | 43 | 773 | 165 |
| **Not kept:** values on the wire, at best | 345 | 18 | 327 | 42 | 732 | 126 |

Seven forms mixed at random, one run:

| Change | Decode | Sort by log | Judge | Cut the entry | Sum | Bytes sent |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 486 | 45 | 555 | 73 | 1,159 | 138 |
| Fewer instructions; a field at a time | 399 | 44 | 508 | 49 | 1,000 | 138 |
| A head of fixed length, as a trial | 388 | 22 | 488 | 53 | 951 | 149 |
| **Not kept:** values on the wire, at best | 425 | 23 | 395 | 52 | 895 | 116 |

The head that was kept checks more than the trial did. In a later set, the sum fell from 1,052 to 854 for one form, from 1,333 to 1,085 for seven, and from 581 to 503 for
events without `data`. The head's own part of that was 38, 77 and 42. A follower's 75 to 105 ns did not change.

The parts of "fewer instructions", each from a set of its own:

| Part | Gain |
| --- | --- |
| A stencil loads words with no test for the array's end, and finds a special byte with two subtractions | 53 of 333 |
| Short names are copied as two words | 30 of 280 |
| A column knows its least and greatest number as it grows, and is packed two numbers at a time | 16 of 66 |
| A leader finds and stores the values of `data` a field at a time, for 128 events | 27 of 475; with seven forms, 59 of 617 |
| Names are looked up without a branch, after a loop that only fetches their slots | nothing that we could measure over the earlier prefetch |

## Fingerprints as a hint

Each follower hashed every identity again: 4.4% of all CPU on Meterline's load, and about 10% for bare events. A [column of fingerprints](event-columns.md#what-lost) had lost
because the disks had to hold it. Now the leader's fingerprints travel beside the entry, as what Ratis calls state machine data, and are never written. A replica that reads an entry from
its disk hashes as before. The hashing left the profile. Its price, 32 bytes an event between nodes, was within the noise of the threads that carry them: 338 and 396 ns
before, 293 and 381 after. Other changes landed between those runs.

## What lost

**Values on the wire** ([a patch](event-columns/values-on-the-wire.patch), on top of [the trial head](event-columns/fixed-head-trial.patch)). The decoder sends a shape's number, each
value's length and the values, and the leader scans no JSON. The patch is the best case: both sides share one table of shapes, so none is ever sent. It saves 41 to 56 ns and 35 to 40 bytes,
which is about 2% of the cluster's CPU. A real one would have to carry shapes with every run, through retries, splits, relays and the lists of refused events.
In a cluster of 1,000 nodes a run has one or two events, and would grow.

**Whole columns on the wire,** for a leader to pass on unchanged, were not built. The patch shows that the leader's time goes into numbering names and values, and
hashing. Those would only move to the receiving node, which would then need a dictionary for each log.

**No bounds checks,** through `Unsafe`: 20 to 49 ns of decoding's 317, and 28 of judging's 400. That is 1.5% of the cluster, for code that reads what strangers send.

**Writing a row through a local cursor,** with one check for room: 14 ns of 317.

**Searching 16 bytes at a time** for a string's end, without a branch: 244 against 245.

**Looking names up without a branch, but with no loop before it to fetch them:** 509 against 457. A store whose address depends on the loads before it halved how many
cache misses overlapped. In C, a random read of 64 MiB took 13 ns alone, 27 with such a store, and 216 if each depended on the last.

## Wrong guesses

- **That Java's counted loops, with their set-up, made short strings slow.** Removing them changed nothing. Ten strings of an event take 55 to 65 ns even in C, since
  each must end before the next can be found.
- **That the host had turned off speculation past stores,** which would have explained a threefold loss everywhere. A test in C showed that it had not.
- **That hot code still ran in the quick compiler's form.** Only 6% of samples were in code that was not optimized.
- **That counting instructions would predict time.** It promised decoding in 135 ns where it took 245, and the result was about 190.
