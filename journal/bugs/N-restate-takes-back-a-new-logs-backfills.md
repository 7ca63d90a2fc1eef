# A restatement took back the backfills of a log that had just split off

**Found by** the simulator, in 1 of 1,000 seeds, once widenings had given the seeds other runs. It needs no widening.

**How it showed.** `restate` published negative adjustments for backfilled events, and the invoice was then offered without them.

**Cause.** The ledger hears of a split from control, but takes a new log's backfills at any time. While its leader lagged, a restatement was given the adjustments of all logs and the cursors of only the
older half. It replayed those, and took the rest for a difference.

**Fix.** The cut doubles its count of logs for as long as a later log has a cursor. That is one scan of the store. Having the ledger pass over such a backfill would have changed what old entries did.

**Test.** `ConfirmedBackfillTest.aRestatementKeepsABackfillOfALogThatTheLedgerHasNotHeardOf`.
