# `period_totals` was short for a period that was not copied yet

**Found by** a reader of the manual, a model.

**How it showed.** An absent window could be empty, pending or not copied, and the sum had no error.

**Cause.** Nothing recorded how far windows, adjustments and levels were all stored.

**Fix.** The last transaction of a pass sets `sizes.whole_before`, and `period_totals` refuses past it.

**Cost.** The view still shows what there is, since programs read unsealed windows from it and give it no end. A logical subscriber keeps its old view and function until it is given the new ones.

**Test.** `PeriodTotalsTest.aPeriodThatIsNotCopiedYetIsNotEmpty`.
