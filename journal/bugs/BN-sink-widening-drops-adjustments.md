# After a longer `--window`, `period_totals` lacked adjustments for a while

**Found by** a tester of connectors, a model.

**How it showed.** It gave 1 for 1,001.

**Cause.** `kept_from` moved back before adjustments and levels were copied again.

**Fix.** It moves in the pass's last transaction.

**Cost.** None.

**Test.** `PeriodTotalsTest.levelsAreRightOrRefusedAtEachStepOfAChangeOfWindow`.
