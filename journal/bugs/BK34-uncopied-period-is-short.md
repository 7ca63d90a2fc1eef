# `period_totals` was short for a period that was not copied yet

**Found by** a reader of the manual, a model.

**How it showed.** An absent window could be empty, pending or not copied, and the sum had no error.

**Cause.** Nothing recorded how far windows, adjustments and levels were all stored.

**Fix.** The last transaction of a pass sets `sizes.whole_before`, and `period_totals` refuses past it.

The view also showed any part of what a sink was catching up with, such as 7 for 107 before a backfill had come. A first pass, or one after a pause longer than `lateness`, now lists those windows in `missed` as `uncopied` until it ends.

**Cost.** Queries of the view that reach those windows fail during such a pass. Between passes, the view has the cluster's state at the last one, so a later period is absent. To refuse that too would fail every query without an end, since a view cannot see a query's bounds.
A logical subscriber keeps its old view and function until it is given the new ones.

**Test.** `PeriodTotalsTest.aPeriodThatIsNotCopiedYetIsNotEmpty` and `theViewShowsNoPartOfWhatASinkIsCatchingUpWith`.
