# After a second founding from one charter, `backup` skipped windows for good

Found by the second tester of the operator's tools, a model.

**How it showed.** All disks were lost, and the cluster was founded again from its charter. `backup` on the old file exited 0, overwrote it, and left out the first new windows, which then restored as sealed and empty.

**Cause.** A cluster was known by its charter's id alone, and positions had begun again at 0.

**Fix.** A history names its first tick, and `backup` refuses a file with another, or with a later position. A file from an older release is refused if it was taken before that tick.

**Cost.** One more field in backup format 3.

**Test.** `BackupCommandsTest.aBackupOfAnEarlierFoundingIsNeverOverwritten`.
