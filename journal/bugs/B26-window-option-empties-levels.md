# After a change of `--window`, levels read 0 for a while

**Found by** a tester of connectors, a model.

**How it showed.** A third of the queries gave 0 for 80.

**Cause.** The copier deleted all levels and filled them in later transactions.

**Fix.** It adds only those that were pruned, and `kept_from` moves back only once the pass has finished.

**Cost.** None.

**Test.** `PeriodTotalsTest.levelsAreRightOrRefusedAtEachStepOfAChangeOfWindow`.
