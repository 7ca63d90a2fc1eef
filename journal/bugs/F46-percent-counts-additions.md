# A step's percentage counts additions, not events

**Open.** No fix has been tried.

**Found by** the tester of ramps, a model.

**How it showed.** With a type that feeds 20 meters, a 5% step took half of the events.

**Cause.** The ledger weighs buckets by their rows' counts.

**A way to fix it.** Have each commit carry its events by bucket, which changes its format.

**Test.** `system-tests/known-issues/percent_counts_additions.py`, which is expected to fail.
