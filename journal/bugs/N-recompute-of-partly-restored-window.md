# An invoice missed the recompute of a partly restored window

**Found by** a tester of an earlier fix, a model.

**How it showed.** A cluster was lost and restored within one large window, and `patch --recompute` then put that window right. Its export said 1,000 where 1 was right.

**Cause.** Such a window was read from its small ones, which had sealed with the bad build.

**Fix.** If this cluster has recomputed the window, a period takes it, and adds the smaller windows that were due to seal by the founding. No event is in both.
Both sizes hold each backfill, so the backup's adjustments come from the smaller windows and the new cluster's from the large one.
The node now does this for `export` too, in `PartlyRestored`. It asks the ledger for the recomputes, since its own view may be old.

**Cost.** Unless it had [a restatement first](N-recompute-drops-restatement.md), no other build can correct such a window once it has sealed: `restate` refuses its small ones, which invoices no longer read. Export's warning names the large incomplete window, not its parts.

[A second restore](N-second-restore-forgets-corrections.md) at first undid this.

**Test.** `PeriodUsageTest.aPartlyRestoredHourThatWasRecomputedIsAddedToTheBackupsMinutes` and `PartlyRestoredTest`.
