# A sink of small windows invoiced another price than `export`

**Found by** a tester of connectors, a model.

**How it showed.** After a ramp inside a large window, it gave 220 for 112.

**Cause.** `period_totals` tiled with the copied sizes, and `export` with all.

**Fix.** It tiles with all, and refuses a period that needs a size which is not copied. Copying larger sizes unasked would double the sums of those who query `totals` with one size.

**Cost.** Such a sink must add the larger sizes to `--window`. It warns of that at its start.

**Test.** `PeriodTotalsTest.smallWindowsDoNotStandInForALargeOneThatIsNotCopied`.
