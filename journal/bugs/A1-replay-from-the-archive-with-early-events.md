# A1: restating from the archive was refused if a clock was ahead

**How it showed.** A model that tested the product sent events 3 s early. `restate` then failed for good: "it has rows of a window that takes none".

**Cause.** A replay from the archive gives a worker a segment's events before its ticks, and parks none. A flush then committed rows of a window that had not opened, which the node refuses. A backfill's tick inside a segment could do the same.

**Fix.** A flush leaves unopened windows alone. A live log never has their rows, so nothing else changes, and it costs nothing.

**Test.** `LogArchiveTest` had early events and the right rows, but took commits straight from the computation. It now puts them through `CommitCheck`, and failed on all three seeds.
