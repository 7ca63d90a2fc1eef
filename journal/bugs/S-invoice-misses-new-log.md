# Sealed usage lacked a backfill just after a split

**Found by** the simulator, in its first 500 seeds with invoices.

**How it showed.** The logs split, and a new log confirmed a backfill. Sealed `usage` of that tenant, begun afterwards, lacked it.

**Cause.** A sealed read first asks each log that can hold the tenant's events whether the ledger has its backfills. It took the number of logs from the ledger,
which had not heard of the split, and so never asked the new log. On real nodes the ledger must be over 2 s late, since the verdict waits that long.

**Fix.** The question carries the number of logs that the asker knows. A log that knows of more says no, as it already did to a backup.

**Cost.** One more turn of the log's loop for each sealed read. Such reads get 503 until the ledger has the split.

**Test.** `ConfirmedBackfillTest.sealedUsageWaitsForABackfillInALogThatTheLedgerHasNotHeardOf`. It was not reproduced on real processes.
