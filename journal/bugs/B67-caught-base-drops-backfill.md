# A backfill that a caught base had dropped was not marked

**Found by** a tester of 0.5.0, a model.

**How it showed.** A backfill into a candidate's old guarded window got the base's rows, which were none. The base was caught, and the window billed 0 for 1,000 as complete.

**Cause.** Such a backfill is noted under the candidate's name, and the doubt looked only for the base's.

**Fix.** From cluster version 2 on, a base's doubt covers the backfills of the windows that it guarded.

**Cost.** It also marks those on which both versions agreed.

**Test.** `LateAdditionsTest.aBackfillThatItDroppedAsAGuardsBaseCountsFromTheSecondClusterVersionOn`.
