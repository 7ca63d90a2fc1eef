# `backup --allow-incomplete` replaced a good file

**Found by** a tester, a model.

**Cause.** The refusal said to name a new file, and nothing held the operator to it. A restore from the spoiled file calls all invoices of the silent log's tenants incomplete, "from 1677".

**Fix.** While a log is silent, an existing file is refused. Such a span now reads as having no start.

**Test.** `BackupCommandsTest.aBackupIsRefusedWhileALogStaysSilentAndNeverSpoilsAGoodFile`.
