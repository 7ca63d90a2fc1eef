# Retry loops failed for ever in silence

**Found by** a review of the code by a model, which did not show it on the running system.

**How it showed.** A lane whose cursor was before the log's start, a backfill whose jar or side worker could not be had, and commits that the ledger never took were retried with nothing in `status`.

**Cause.** Each loop dropped its error, or logged it at debug level.

**Fix.** They note it in the node's `LastingFailures`. What has failed for 30 s is logged once, travels in the heartbeat, and is a warning in `status` until it ends. Showing every failure at once was rejected, since each election causes some. `task_failures` now has an alert.

**Test.** `LastingFailuresTest`, `FeedTest.aLaneWhoseCursorIsBeforeTheLogIsReported` and `ReplicaWarningsTest`.
