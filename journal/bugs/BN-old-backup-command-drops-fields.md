# The `backup` command of 0.5.0 dropped what 0.6.0 had added

**Found by** a tester of the operator's tools, a model.

**How it showed.** It exited 0, and a restored invoice of 2,000 level-seconds read 0. Its `--close` was not recorded either, so `--nothing-lost` passed after `reopen`: 1 for 1,001. So it did after any closing before `upgrade finalize`.

**Cause.** The command writes the first record itself, and the cluster still took its format. Control keeps no path at the first cluster version.

**Fix.** From cluster version 2 that command is refused. A cluster that was closed earlier reopens only with `--backup-deleted`.

**Cost.** Machines that take backups need the new command by `upgrade finalize`.

**Test.** `UnconfirmedRestoreTest.theCommandOfAnEarlierReleaseMakesNoFileThatLacksWhatThisOneAdded`, and one in `BackupCommandsTest`.
