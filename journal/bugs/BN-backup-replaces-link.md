# `backup` onto a symbolic link replaced the link

**Found by** a tester of the operator's tools, a model.

**How it showed.** It exited 0, and the target went stale.

**Cause.** `PrivateFiles.write` renamed onto the name as given.

**Fix.** It follows links first, for every file that it writes.

**Cost.** None.

**Test.** `BackupCommandsTest.aBackupOntoALinkIsWrittenWhereThatLeads`.
