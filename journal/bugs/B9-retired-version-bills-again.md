# A retired version billed again after a restore

**Found by** a model that reviewed release 0.5.0, and shown by a tester, also a model.

**How it showed.** The same backfill billed 200 before a restore, and 100 after.

**Cause.** The version was deployed again to compute windows that had sealed, and whose rows were then thrown away.

**Fix.** No lane is busy for a [settled window](../restore-decides-nothing.md), so the version stays retired, and its jar is not needed. It comes back only if a log was so far behind that the restored history ends before its last window sealed, and `restore` says so.

**Cost.** None.

**Test.** `RestoredVersionsTest.aRetiredVersionStaysRetired`.
