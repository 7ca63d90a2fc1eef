# The sink deleted sealed usage that an archive lacked

**Found by** a tester of backups, a model.

**How it showed.** After a restore from an archive that was behind, `period_totals` gave 1 for 1,001.

**Cause.** The takeover deleted each window that began before the archive's end, trusting that it would come back.

**Fix.** A takeover deletes nothing. Each pass drops what was set aside once equal rows are back, or if the archive reached past an unsealed copy.

**Cost.** A window that was amended after the archive's end stays in `superseded_*` until its rows are equal or an operator deletes them.

**Test.** `SinkAfterLossTest.whatAnArchiveBringsBackIsReplacedAndWhatItLacksIsSetAside`.
