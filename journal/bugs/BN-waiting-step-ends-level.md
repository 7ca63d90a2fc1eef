# A step that waited for its time ended levels in silence

**Found by** a tester of the fixes to levels, a model.

**How it showed.** After `ramp set --at`, a patch took a level from the candidate. From the step on, a running machine billed 0 for 64.

**Cause.** Such a patch was refused only for a version that had buckets or a shadow already.

**Fix.** It is also refused for the candidate of a waiting step or of a plan.

**Cost.** A rollback must come first.

**Test.** `EndingLevelsTest.alsoWhileItsFirstStepWaitsForItsTime`.
