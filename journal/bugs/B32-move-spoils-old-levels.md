# A planned move made PostgreSQL refuse old invoices

**Found by** a tester of backups, a model.

**How it showed.** A period that gave 128 failed for good.

**Cause.** The copier of levels went back to position 0, and took old backfills into expired windows for new.

**Fix.** It keeps its position, up to the last that the clusters share.

**Cost.** None. Rows of `missed` that 0.5.0 wrote stay until they are deleted.

**Test.** `SinkAfterLossTest.aPlannedMoveLeavesTheLevelsOfExpiredWindowsFit`.
