# An unguarded ramp ended running levels with only a warning

**Found by** a tester of release 0.5, a model.

**How it showed.** After `ramp set` or `--allow-diff` to a version without a level, every running key billed nothing.

**Cause.** Only a guarded plan was refused for that.

**Fix.** Both need `--end-levels`, from cluster version 2 on. A rollback is never refused, and says which levels it ends.

**Left.** A new meter knows nothing of what already runs.

**Cost.** A script that ends a level on purpose needs the option.

**Test.** `EndingLevelsTest.soDoesAStepByHand` and `aPlanWithNoGuardNeedsLeaveToEndThemWhichIsNotStored`.
