# A total so far did not say that it lacked a late addition

**Found by** a tester, a model.

**How it showed.** After a job's [late addition](R6-late-addition-is-invoiced.md), `usage?so_far=true` gave the short total as `partial`. A span that had yet to seal gave it as `final`.

**Cause.** Only sealed replies looked at the lost corrections, though every read fetches them.

**Fix.** Such a reply has the status `incomplete`. It is not refused as a sealed one is: nobody invoices from it, and one old window would blank a month's dashboard.

**What is left.** A read of one window gives its rows with no such mark.

**Test.** `PeriodUsageTest.anUnsealedTotalThatMayLackALateAdditionSaysSo`.
