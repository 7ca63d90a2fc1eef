# One stuck backfill held up other tenants' backfills and invoices

**Found by** the project's own check of its promises, and shown on a running cluster by the tester of known bugs, a model.

**How it showed.** The job threw on one backfilled event. Nine of 30 other tenants, who had no backfill, could not read their sealed usage. No later backfill of that log was billed until a patch.

**Cause.** One cursor said which of a log's backfills were recorded, and a sealed read waited for all of them.

**Fix.** A read names its bucket. If the backfills are not recorded within 300 ms, the leader reads the waiting entries, and lets the read go on if none has that bucket. `export --tenant` asks in the same way.

A failing step is halved down to one event, unless the worker names it. The ledger then holds that event's bucket back, with a cursor of its own, and the others go on. The held bucket is tried again in steps of its own, and joins
the others once it has caught up. Each step names its buckets, and the ledger takes it only if they stand where it begins, so a stale leader's step cannot count twice. A replay counts each event by its bucket's cursor.
The log is kept from the oldest cursor on. Entries with no such list are about all buckets, so old logs do what they did.

Listing the event as a stale backfill was no way, since those are computed again with all others of their window, which the log may no longer hold. A hole for each event would let one tenant make any number of them.

**Limit.** A log holds back at most 64 buckets, and keeps at most 16,384 entries of backfills behind the oldest. Past either, its backfills wait for the patch. One step runs at a time, so a job that hangs delays the others by one try.

**Tests.** `BackfillerTest`, with overlapping leaders and repeated offers. `BackfillTest` bills other tenants and reads their invoices while a backfill is stuck. The simulator checks every event against its bucket's cursor.
