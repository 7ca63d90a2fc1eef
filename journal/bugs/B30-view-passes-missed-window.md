# The view answered short for a window that `missed` listed

**Found by** a tester of connectors, a model.

**How it showed.** It gave 10 events for 20.

**Cause.** A pruned span ended inside a window, and the view counted its refusals back from there.

**Fix.** Pruning goes by whole windows, and the view rounds older spans.

**Cost.** None.

**Test.** `PeriodTotalsTest.theLastWindowOfASpanThatEndsInsideItIsMissedToo`.
