# A start dated just after a patch outlived its stop

**Found by** a tester of the fix for [a late start](BN-late-start-outlives-its-stop.md), a model.

**How it showed.** Machines stopped while `patch` added their level, and their starts came after it. With a jar that loads for 2 s, each later span of 4 s billed 1,952 vCPU-seconds for 0. The stock job missed a stop from a fast clock likewise.

**Cause.** Only a start from before the patch's time had the log searched. But the old build works on until its fence, and by then has computed the early events of the whole open small window.

**Fix.** `LevelPatch.mayHaveMissed` reaches to the end of the small window in which the fence came.

**Cost.** A bucket with any start in that window gets an order, so its sealed small windows wait for their large one.

**Not tried.** An order that is given before the fence ends at the ledger's time. With a tenant on several logs, the old build might then miss a stop in the next small window.

**Test.** `LateStartsTest.soItDoesForMachinesThatRanWhileTheOldBuildHandedOver` and `andForOneWhoseStopCameEarly`.
