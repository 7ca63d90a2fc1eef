# An invoice missed the recompute of a partly restored window

**Found by** a tester of an earlier fix, a model.

**How it showed.** A cluster was lost and restored within one large window, and `patch --recompute` then put that window right. Its export said 1,000 where 1 was right.

**Cause.** Such a window was read from its small ones, which had sealed with the bad build.

**Fix.** If this cluster has recomputed the window, a period takes it, and adds the smaller windows that were due to seal by the founding. No event is in both.
Both sizes hold each backfill, so the backup's adjustments come from the smaller windows and the new cluster's from the large one.
The node now does this for `export` too, in `PartlyRestored`. A node that lacks the newest epoch answers 503, since it may have missed a recompute.

**Cost.** Unless it had [a restatement first](N-recompute-drops-restatement.md), no other build can correct such a window once it has sealed: `restate` refuses its small ones, which invoices no longer read. Export's warning names the large incomplete window, not its parts.

**Still open** after a second restore, since a node does not know the recomputes, founding or inherited adjustments of an earlier cluster. No fix was tried.
`system-tests/known-issues/second_restore_forgets_recompute.py` is expected to fail.

**Test.** `PeriodUsageTest.aPartlyRestoredHourThatWasRecomputedIsAddedToTheBackupsMinutes` and `PartlyRestoredTest`.
