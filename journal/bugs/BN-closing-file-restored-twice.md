# A last backup passed `--nothing-lost` a second time

**Found by** a tester of the operator's tools, a model.

**How it showed.** The new cluster was lost before its first backup. A third, from the same file, called the second's time sealed and empty: 1 for 1,001.

**Cause.** The file proves only the time up to the closing.

**Fix.** Before it ends, `restore` names its cluster in `FILE.used`, and refuses the option for any other. See [the options](../last-backup-is-used-once.md).

**Cost.** The file's folder must be writable. A copy without the mark still passes.

**Test.** `PlannedMoveTest.aLastBackupVouchesOnceAndOnlyToAClusterThatWasNeverOpen`.
