# An hour could not be restated once its minutes had expired

**Found by** a tester of release 0.4, a model.

**How it showed.** With a log of 90 days, `restate` refused an hour of 40 days ago, since minutes are kept for 35.

**Cause.** It required the sealed rows of every window in the span.

**Fix.** Expired windows are left out, and the report counts only the others. A span in which all have expired is still refused.

**Cost.** A copy that keeps minutes for longer than the cluster, as PostgreSQL may, gets the hour's correction and none for its minutes. The sink [lists those](N-sink-keeps-unrestated-minutes.md).

**Test.** `RestateCommandTest.aLargeWindowIsRestatedThoughItsSmallOnesHaveExpired`.
