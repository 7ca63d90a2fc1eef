# The guard's own repair left backfills that nothing could restate

**Found by** a tester of the operator's tools, a model.

**How it showed.** The log was kept for less than the largest window. Under `--expect-diff`, another meter differed late in a window with a backfill, and the guard repaired it. `export` then waited for good, and after `restate --abandon` the invoice had 1001 for 2.

**Cause.** Restating a window's backfills needs its log. The log was kept only from the repair on, and a repair cannot be refused as an operator's recompute is (N-recompute-without-log-strands-backfills).

**Fix.** While a guard has unsealed windows, each log is kept from the start of the largest window that holds the oldest of them, or from the guard's first window if that is later. One answer of the ledger says both what has sealed and what is to be restated, so there is no gap between the two.

**Cost.** With a shortened retention, a guarded ramp keeps up to the largest window plus lateness of log, and more while sealing is held up. The default retention keeps more than that already. During a guard, each node that leads a log asks the ledger for its summary once a second.

**Test.** `LogForMendingTest.theLogStaysFromAGuardsOldestUnsealedWindowHoweverLateItSeals`.
