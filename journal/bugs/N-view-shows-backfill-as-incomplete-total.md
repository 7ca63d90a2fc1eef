# The view gave an incomplete window's backfill as its total

Found by the tester of clients and connectors, a model.

**How it showed.** After a restore, 100 events and one backfill went into an incomplete large window. `adjusted_totals` had 1 for that size and 101 for the small one, and `missed` was empty.

**Cause.** The feed of windows leaves out incomplete ones, but the feed of adjustments does not. The fix of F82 knew only expiry.

**Fix.** Whenever it connects, the sink works out the incomplete spans from the cluster's eras, warns, and lists them in `missed` with the reason `incomplete`.
It leaves out windows that it had copied from the old cluster, which stay in the view, since PostgreSQL may have their only copy.

**Cost.** Format 5. An old cluster's backfill into an otherwise empty window that is now incomplete leaves the view too, and stays in `adjustments`.

**Test.** `PostgresSinkTest.anIncompleteWindowIsMissedUnlessTheOldClusterGaveItAndIsNeverItsAdjustmentsAlone`, `InheritanceTest`.
