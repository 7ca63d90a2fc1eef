# A late start made `backup --close` refuse

**Found by** a tester of the fix for [a late start](BN-late-start-outlives-its-stop.md), a model.

**How it showed.** Until the large window had sealed, the command exited 1 with "restating has not finished". It advised `restate --abandon`, which cannot end an automatic order.

**Cause.** `BackupCommand.requireClosable` took every order without a recompute for an operator's.

**Fix.** It closes, and waits for the search as it does for a recomputed window's backfills.

**Test.** `LateStartsTest.aClosingBackupWaitsForTheSearch`.
