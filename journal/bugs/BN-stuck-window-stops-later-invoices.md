# One stuck window made `period_totals` refuse every later period

**Found by** a model that tested the sink's fixes, from a lead of their author. No release had it.

**How it showed.** A candidate failed on one event and was rolled back. `export` gave a later period and `sink --once` exited 0, but `period_totals` refused it.

**Cause.** `sizes.whole_before` was the only mark of what is whole, and windows of different owners seal out of order.

**Fix.** `Coverage.show` stores the later sealed spans in `sizes.whole_spans`, and `require_fit` takes those too.

**Cost.** One column. In a cluster with levels later periods are still refused, since levels are copied in order.

**Test.** `SinkCorrectionsTest.aStuckWindowHoldsUpNoLaterPeriod`.
