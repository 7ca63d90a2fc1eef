# With many tenants, the guard ignored a distinct meter's tolerance

**Found by** a tester of release 0.5, a model.

**How it showed.** With 80,000 distinct rows in a window, a difference of 1% under `--tolerance 5` rolled a good ramp back.

**Cause.** The comparison added up every distinct row in one table, and forgot them all past 16 MiB.

**Fix.** It adds up a page at a time, and keeps only the rows that lie across two pages.

**Cost.** Each member is looked up twice under a tolerance. It holds for windows that open at cluster version 2.

**Test.** `DifferencesTest.aDistinctRowKeepsItsToleranceAmongAnyNumberOfOthers`.
