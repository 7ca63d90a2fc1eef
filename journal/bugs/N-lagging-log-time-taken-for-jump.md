# `restore` took the new cluster's lagging log time for a jump of the old clocks

Found by the second tester of the operator's tools, a model.

**How it showed.** A cluster was founded ahead of the move, and was down when the backup was taken. `restore` should have refused it, but exited 0, and billed windows read as sealed and empty.

**Cause.** A backup from later than the new cluster's log time was taken for one from after a jump, which turns off the check of the founding time. Log time stands still while a cluster is down.

**Fix.** The backup must also be from the future by the clock of the machine that runs `restore`.

**Cost.** On a machine whose own clock is still ahead, a backup from after a jump is refused.

**Test.** `BackupCommandsTest.onlyABackupFromTheFutureIsTakenForAJumpOfTheClocks`.
