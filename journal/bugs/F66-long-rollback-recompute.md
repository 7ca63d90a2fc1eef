# A long `rollback --recompute` exited 3

**Found by** the tester of operators' tools, a model.

**How it showed.** Whenever the recompute took over 15 s, though the rollback was committed.

**Cause.** Control holds the answer for up to 30 s, but the node gave only `deploy` and `patch` the longer timeout.

**Fix.** A rollback with a recompute gets it too.

**Cost.** None.

**Test.** `ControlPlaneTest.aRecomputeIsGivenLongerThanControlHoldsItsAnswer`.
