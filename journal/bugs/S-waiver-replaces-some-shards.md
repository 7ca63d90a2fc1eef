# A waiver can leave some shards' rows replaced

**Found by** a model that read release 0.4. It is the known cost of [an earlier fix](F89-stuck-recompute-refuses-fix.md), and was not run again.

**What happens.** Control orders a recompute's rows into place, the replay gets stuck for one shard, and an operator waives it. Shards that were ready have the new build's rows, and the others keep the old.

**Why it is no wrong number.** A shard replaces a window's rows in one step, and a tenant lies in one shard. So every row counts each event once, as a build of its owner computes it, which is all that a plain `patch` gives.
No window seals until every shard is past the order, so no sealed reply changes. A waiver is the operator's word that either build's rows may seal.

**Why it stays.** Undoing a shard would mean keeping both sets of rows until all have replaced theirs. That doubles a recompute's memory, to bring back rows that the operator wanted gone.
Such windows are now [marked incomplete](BK27-waiver-leaves-shards-unmarked.md).

**One thing to know.** The windows of a [late addition](R6-late-addition-is-invoiced.md) [stay incomplete](N-waived-recompute-clears-late-addition.md) after such a waiver, in all shards, until they are restated.
