# A recompute left a window's backfills as the bad build had computed them

**Found by** a tester of the core, a model.

**How it showed.** After `rollback --recompute`, an hour sealed with a total of 1 and an adjusted total of 1,001, where 2 was right. Nothing said so.

**Cause.** A recompute replaced a window's rows, and nothing looked at its adjustments.

**Fix.** When a recompute replaces rows, the ledger lists the unsealed windows and buckets in which that version has adjustments (`StaleBackfills`). The node that leads the first log restates each once it has sealed
(`BackfillMender`). Until then, sealed `usage` answers 503 for those buckets, and exports wait as for any unfinished restatement.

Correcting the backfills at once was the other way. A restated maximum replaces its row, so it cannot be worked out before the window's own rows are complete.

**What is left.** A second tester showed that a backfill which the bad build dropped is missed, since it left no adjustment to find. The ledger would have to record which windows and buckets each step touched.
`restate` bills it.

**Cost.** Before the window seals, its adjusted totals still show the old backfills. Restating uses the version's build of that moment, so a later patch then applies to those buckets of the whole window.
If the log no longer holds the window's events, an operator must abandon the span. A backup does not carry the list.

**Test.** `FenceTest.aRecomputeListsItsUnsealedWindowsBackfillsUntilTheNewBuildHasRestatedThem`. For what is left, `system-tests/known-issues/recompute_leaves_dropped_backfills.py` is expected to fail.
