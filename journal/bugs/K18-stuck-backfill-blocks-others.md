# One stuck backfill made other tenants' sealed `usage` answer 503

**Found by** the project's own check of its promises, and shown on a running cluster by the tester of known bugs, a model.

**How it showed.** The job threw on one backfilled event. Nine of 30 other tenants, who had no backfill, could not read their sealed usage.

**Cause.** A sealed read waits for the backfills of its tenant's logs, and a leader knew those only by entry.

**Fix.** The read names its bucket. If the backfills are not recorded within 300 ms, the leader reads the waiting entries, once each, and lets the read go on if none has that bucket.

`export --tenant` asks in the same way.

**What is left.** The log's later backfills still wait behind the stuck one, and so do their tenants' sealed reads, exports of all tenants and `sink postgres --once`.
One cursor says which of a log's backfills are recorded, and both restating and trimming rest on it. Two ways past the event were worked through, and neither was built.
Listing it as a stale backfill fails, since those are computed again with all others of their window, which the log may no longer hold. Giving the cursor holes changes the ledger's rule for repeats, every replay's scope and the log's record of what it must keep.

**Test.** `BackfillTest` reads other tenants' invoices while a backfill is stuck. For what is left, `system-tests/known-issues/stuck_backfill_holds_later_ones.py` is expected to fail.
