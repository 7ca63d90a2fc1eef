# A change of `--window` made the sink refuse old invoices

**Found by** a tester of connectors, a model.

**How it showed.** A period that gave 64 failed for good.

**Cause.** The copier of levels went back to position 0, and took old backfills into expired windows for new.

**Fix.** It keeps its position.

**Cost.** None.

**Test.** `PeriodTotalsTest.aChangeOfWindowTakesNoOldBackfillOfALevelForANewOne`.
