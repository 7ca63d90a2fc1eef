# A tenant's reads of its restated usage ended nodes

**Found by** a tester of release 0.5, a model.

**How it showed.** A tenant had 20 MB of restated `max` rows. Its read token asked each node for `usage` 40 times at once, and two of three nodes ran out of heap.

**Cause.** A read surveyed its adjustments before it queued for a turn, and held every replaced row while it waited.

**Fix.** The survey is the first step of the turn (`RowReads.Query.prepare`), so a read that waits holds nothing. A small turn gives up past 2 MiB of adjustments, and the read starts again in a large one. The survey keeps only the names of windows: see [B91](B91-large-restatement-bars-export.md).

**Cost.** In a cluster that has adjustments, a `usage` read holds its turn for one more call to the ledger for each run of windows. One with over 2 MiB of them fetches its first page once more. Neither was measured.

**Test.** `ReadTurnsTest.aReadFetchesOnlyInItsTurn` and `AdjustedSumQueryTest.aSmallTurnGivesUpOnAdjustmentsThatItCannotKeep`.
