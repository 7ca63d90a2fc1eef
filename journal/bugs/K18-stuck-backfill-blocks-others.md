# One stuck backfill made other tenants' sealed `usage` answer 503

**Found by** the project's own check of its promises, and shown on a running cluster by the tester of known bugs, a model.

**How it showed.** The job threw on one backfilled event. Nine of 30 other tenants, who had no backfill, could not read their sealed usage.

**Cause.** A sealed read waits for the backfills of its tenant's logs, and a leader knew those only by entry.

**Fix.** The read names its bucket. If the backfills are not recorded within 300 ms, the leader reads the waiting entries, once each, and lets the read go on if none has that bucket.

**What is left.** The log's later backfills still wait behind the stuck one, and so do their tenants' sealed reads, exports and `sink postgres --once`.

**Test.** `BackfillTest` reads other tenants' invoices while a backfill is stuck.
