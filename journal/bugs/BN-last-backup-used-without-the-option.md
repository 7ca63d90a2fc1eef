# A last backup that was restored without `--nothing-lost` could still pass it

**Found by** a tester of the fixes to restores, a model.

**How it showed.** The first new cluster took events. The same file then went into another with the option, where that time was sealed, complete and empty: 1 for 1,001.

**Cause.** Only a restore with the option wrote the `.used` file.

**Fix.** Any restore of such a file writes it. Without the option, a folder that cannot be written gives only a warning.

**Test.** `PlannedMoveTest.aRestoreWithoutTheOptionUsesALastBackupUpToo`.
