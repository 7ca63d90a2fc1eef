# Expired windows that `restate` passed over stayed trusted

**Found by** a tester of backups, a model.

**How it showed.** `period_totals` gave 5,005 for 10.

**Cause.** The sink listed only the spans of restated adjustments, and that large window had none.

**Fix.** It lists by each restatement's own span and tenant. In an older schema, it extends each listed span back to its restatement's start.

**Cost.** A span for which 0.5.0 listed nothing cannot be told from one that was restated in time.

**Test.** `SinkCorrectionsTest.expiredWindowsThatARestatementPassedOverAreMissedThoughItMadeNoAdjustment`, and `OldSchemaTest`.
