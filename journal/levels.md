# Levels

**The problem.** VM-hours and GB-months need state that outlasts a window. On a public trace, half of a month's vCPU-hours came from machines that sent
no event in it. A job that kept that state itself lost it at a `drain`. But a ramp moves no state, and every correction works on one window's rows.

## The model

1. **The ledger stores only changes.** A change is a row named by its tenant, meter, dimensions, time, expiry and key. Its amount is the level, and merges as a minimum.
   So commits, the guard, recomputes, backfills, restatements, backups and shards treat it as any row. None of them knows of levels.
2. **A window begins with the levels that the largest windows before it have left,** and its own changes do the rest. A span's value is the sum of its windows' values, as for a sum.
3. **A level ends where the build that speaks for a window does not define it.** An epoch notes each build's levels, so the ledger and backups have them.
4. **A read folds.** `totals` leaves corrections out, and `adjusted_totals` takes them in. `usage`, `export` and the sink all ask a node, which has the one fold.
5. **A checkpoint is only a cache.** It has the levels at a boundary, and says which corrections it holds. Each node keeps its own, and a read passes over one that a correction has outdated.
6. **Retention keeps the largest windows** from the first level on, and drops smaller ones a whole large one at a time.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where the level lies | In the row's name, as a distinct member does; or in its amount | The amount. The guard's tolerance and bounds then compare levels with no new code. |
| Which size is the truth, when minutes and their hour have different owners | Each size has its own past; only hours count; a span goes on from its first window; or rule 2 | Rule 2. Minutes expire. With only hours, a sealed minute could still change. In the third, a month that begins at half past could differ from the whole year for all of its length. With rule 2 only that hour differs, as its sums do. |
| How to know that an owner lacks the meter | A marker row in each window; or a declaration | A declaration, which is why a job has `levels()`. A window with no event has no commit to carry a marker. |
| How to fold | A map of live keys; or sorting by key and time | Sorting, in the sorter that reads already use. It holds one key at a time, so there is no limit on keys. |
| What retention may drop | Windows before a stored checkpoint; or none of the largest | None. A checkpoint forgets ended keys, so a backfilled start from before a forgotten stop would bill for ever. |
| Where checkpoints lie | In the ledger's log; or on the node that reads | On the node. A wrong one is then not replicated, a backup needs none, and a read writes nothing. The price is a slow first read on each node. |
