# A waiver left some shards with the new build's rows, unmarked

**Found by** the authors, models, who listed it as a limit.

**How it showed.** [Some tenants of a window](S-waiver-replaces-some-shards.md) had the recomputed rows and others the old, and all were fit for an invoice.

**Cause.** Each shard replaces its rows by itself, and the root does not know which have.

**Fix.** The root gives those cells a flaw when an order to replace is cut short. A recompute that finishes ends it, and so does a restatement.

**Cost.** It holds from cluster version 2. The flaw covers the tenants of all shards.

**Test.** `UnfinishedRecomputeTest.aWaiverThatAnyShardMayHaveHeardTooLateLeavesTheWindowIncompleteUntilItIsRecomputed`.
