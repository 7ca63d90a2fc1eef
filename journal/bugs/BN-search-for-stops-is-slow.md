# The search for stops kept invoices waiting for minutes

**Found by** CI.

**How it showed.** `LateStartsTest.soItDoesForMachinesThatRanWhileTheOldBuildHandedOver` once waited two minutes for an export in vain.

**Cause.** By reading: each window had two replays, and each replay configures the job anew, which takes this one 3 s. A slow patch leaves many windows. A first guess, that the founding's window never counts as sealed, was wrong in four runs.

**Fix.** All of a patch's windows that are ready share their replays.

**Test.** Only that test, which fails now and then without the fix.
