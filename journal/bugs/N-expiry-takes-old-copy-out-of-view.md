# Expiry took the old cluster's copies out of the sink's view

**Found by** the tester of moves and the sink, a model.

**How it showed.** The sink copied a final window of 100 events, and the cluster was lost before the seal. Once that size expired in the restored cluster, `adjusted_totals` had 0 for it, and for copied backfills of later empty windows.

**Cause.** An `expired` span in `missed` began at the first unsealed copy, and the copy of an incomplete window never seals.

**Fix.** `Coverage` works out `expired` spans separately for each stretch between incomplete windows. That holds too if the sink first sees the restored cluster after the expiry.

**Test.** `PostgresSinkTest.theOldClustersUnsealedCopyOfAnIncompleteWindowIsMarkedAndOutlastsExpiry`.
