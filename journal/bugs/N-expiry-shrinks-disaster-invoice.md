# A disaster's invoice shrank when its restored windows expired

**Found by** the tester of the operator's tools, a model.

**How it showed.** The same `export --allow-incomplete` gave 100, and after the small windows' retention 0, both with exit 0.

**Cause.** `PartlyRestored` let an incomplete window stand in for its expired parts, so that the period would still have an invoice.

**Fix.** A period that needs those parts answers 410, and says what can still be read. An incomplete window with no restored or restated part reads as before.

**Not chosen.** Keeping the parts. Expiry is one mark for each size, in the ledger and in backups, so that would keep every later window of that size too.

**Cost.** The period is refused even if the expired parts were empty, since nothing records that.

**Test.** `PartlyRestoredTest.aPeriodIsRefusedOnceRestoredWindowsThatItNeedsHaveExpired` and `PeriodUsageTest`. Both used to expect the smaller total.
