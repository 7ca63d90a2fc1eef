# Sealed `usage` had the backfills of a replaced build

**Found by** the tester of invoices, a model.

**How it showed.** With no fault, 32 readers polled a large tenant's `usage` during a recompute. Some got `sealed` with an adjusted sum of 1,001 for 2.

**Cause.** The route read the adjustments, queued, and then read the windows. The recompute and the sealing both fell in between. A period has several runs of windows, and each was asked at a different time whether it was stale, which was a second way to the same number.
The end of a restore could fall in between too.

**Fix.** One question, `InvoiceStanding`, gives the position, whether all the windows have sealed, and what is stale, unfinished or lost, at one point of the ledger. The adjustments are read through that position.
If the windows turn out sealed and the standing was not, the read starts again. `InvoiceCheck`, in `core`, draws the conclusion.

**Not chosen.** Reading the windows first: the adjustments decide which rows must be held back while the windows stream by. Reading the adjustments a second time afterwards doubles their cost.

**Cost.** One more confirmed read of the ledger for each `usage` call. It was not measured.

**Test.** `PeriodUsageTest.windowsThatSealAfterTheirAdjustmentsWereReadAreNotCalledSealedWithThose`, and `RestoreTest.theLedgerSaysWhetherASpanHadSealedWhenItsAdjustmentsWereRead`.
