# A held backfill blocked other tenants' invoices after a recompute

**Found by** the tester of guards and backfills, a model.

**How it showed.** The job failed on one tenant's backfill. Another tenant had a backfill in a window that was then recomputed. Its sealed `usage` stayed at 503, and its `export --tenant` was refused.

**Cause.** Before it restated a recomputed window's backfills, the cluster waited for every backfill of every log, held ones too.

**Fix.** It waits only for the buckets that are not held. A replay counts just the recorded events, and a held bucket's tenants wait by their own check. An operator's `restate` still waits for all.

**Test.** `HeldBackfillRecomputeTest`.
