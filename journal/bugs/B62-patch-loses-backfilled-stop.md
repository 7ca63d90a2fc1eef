# A patch during a backfill lost a level's stop

**Found by** a model, by reading, and shown on real processes by a tester, a model.

**How it showed.** The stop was `adjusted`, but became a plain row. The machine billed 64 vCPU-seconds for 0.

**Cause.** A step decided which build computes a level as it began, and then ran each version's present build.

**Fix.** A step is planned again if any build's levels have changed before its last part ends.

**Cost.** That step's work is done twice.

**Test.** `BackfillerTest.aLevelThatAPatchTakesDuringTheStepIsStillComputedByTheBuildThatHadIt`.
