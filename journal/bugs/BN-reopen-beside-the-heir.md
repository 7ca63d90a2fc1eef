# `reopen` let the old cluster go on after the new one had

**Found by** a tester of the operator's tools, a model.

**How it showed.** By reading: both then take events, and the old one calls the time between complete and empty.

**Cause.** `reopen` overwrote a mark that named the new cluster.

**Fix.** It is refused, unless the operator has emptied `FILE.used`.

**Cost.** One more step to call a move off after its restore.

**Test.** `PlannedMoveTest.aMoveIsNotCalledOffOnceTheNewClusterMayHaveEvents`.
