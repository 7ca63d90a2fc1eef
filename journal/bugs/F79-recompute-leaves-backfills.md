# A recompute left a window's backfills as the bad build had computed them

**Found by** a tester of the core, a model. The tester of backups, another model, found what the first fix missed.

**How it showed.** After `rollback --recompute`, an hour sealed with a total of 1 and an adjusted total of 1,001, where 2 was right. Nothing said so.

**Cause.** A recompute replaced a window's rows, and nothing looked at its adjustments.

**Fix.** When a recompute replaces rows, the ledger lists the unsealed windows and buckets in which that version has computed backfills (`StaleBackfills`). The node that leads the first log restates each once it has sealed
(`BackfillMender`). Until then, sealed `usage` answers 503 for those buckets, and exports wait as for any unfinished restatement.

The first fix looked only for adjustments, and so missed a backfill that the bad build had dropped: the adjusted total was 1, where 2 was right. Now a step also sends an empty block for each window and bucket
of which it made no row. The ledger keeps those apart, without positions.

**Other ways.** Correcting the backfills at once: a restated maximum replaces its row, so it cannot be worked out before the window's own rows are complete. Taking every bucket of a window for stale
once any backfill has come: that needs no record, but one backfill would make all tenants wait for a replay of the whole window.

**Cost.** Before the window seals, its adjusted totals still show the old backfills. The first design [brought bugs of its own](N-recompute-restated-too-much.md).
 An empty block takes about 50 bytes, for ever, once for each window and bucket. Release 0.3 left no such record of what it dropped.

**Tests.** `FenceTest` for the ledger's list, and `RecomputedBackfillsTest` for the restating on a running cluster.
