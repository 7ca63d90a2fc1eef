# An abandoned recompute still repriced the backfills

**Found by** a tester of release 0.5, a model.

**How it showed.** A recompute got stuck near its end, and was waived. The rows stayed, but the backfill was restated: 2,100 for 1,100.

**Cause.** The mend was ordered with the replacement, and nothing took it back.

**Fix.** The ledger takes it back if the rows were not replaced. An earlier recompute's mend stays until they are. A `patch` that still waits says that its recompute was abandoned.

**Cost.** It holds from cluster version 2.

**Test.** `UnfinishedRecomputeTest.aWaiverSparesTheBackfillsUnlessTheRowsAreReplacedAlready` and `ofTwoRecomputesTheBackfillsFollowTheLastThatReplacedTheRows`.
