# After a move, `restate` cancelled confirmed backfills

Found by the tester of the operator's tools, a model.

**How it showed.** A window that was backfilled while still open came over with its adjustments. Restating it in the new cluster took 100 billed events to 0.

**Cause.** The window counted as the new cluster's own, since the old one had not sealed it, though its backfilled events were in the old cluster's log.

**Fix.** If the backup has any adjustment, every window that had opened when it was taken counts as restored, which `restate` and `audit` refuse.

**A first try** went by the backup's time alone. A tester, a model, showed that after a jump of the old clocks this barred the new cluster's own windows until then. The founding now bounds it.

**Cost.** The few windows that are open during such a move cannot be audited or restated.

**Test.** `RestoreTest.anOpenWindowThatTheOldClusterMayHaveAdjustedIsNotThisClustersOwn`.
