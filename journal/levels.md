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
| A flaw, or a lost cluster, before the span | Only say so; call every later invoice incomplete for good; or until an operator confirms | [The last](bugs/levels-in-doubt-were-invoiced.md). A missing start has no known key, so the cluster cannot tell by itself when the levels are right again. |

## Folding at a read, or at sealing

[`YearOfLevels`](levels/YearOfLevels.java) restores 8,760 hours in which 40,000 tenants run 5 million machines in two regions, and replace each every four months. That is 25 million changes.
Three nodes and the reader shared six quiet cores, with no other load. Every value was checked. One run each.

| A month | First version | With a checkpoint at the span's end too, compressed |
| --- | --- | --- |
| One tenant, on a node that has never folded it: p50, worst | 471, 884 ms | 401, 987 ms |
| Then its next month | 112, 218 ms | 45, 136 ms |
| Any tenant, after an export: p50, p99 | 39, 52 ms | 36, 61 ms |
| All tenants, with no checkpoint | 49 s, for 11 months | 60 s, for 10 |
| Then the next month | 19 s | 19 s |
| The same again | 13 s | 14 s |
| The node's checkpoints | 2,472 MB | 269 MB |

The second checkpoint gained the next month's 67 ms, and compression the disk. They went in together, so the slower first export is not assigned to either.
The goal of 50 ms holds at the median, once a node has a checkpoint. **A node's first read of a tenant misses it eightfold,** since nothing makes checkpoints in the background.

[`FoldAtSealing`](levels/FoldAtSealing.java) is the other option, as a prototype on the ledger's store. It keeps each key's level, and writes a row of value for each tenant and region at each hour's seal.
It ran on busy cores and with no cluster, so its times compare only roughly.

| | At a read | At sealing |
| --- | --- | --- |
| Work at each seal, on each replica | None | 287 ms |
| Rows a month | 2.5 million | 60 million more for hours, and by arithmetic 3.6 billion for minutes |
| A replica's disk | About 770 MB for the year | 949 MB for one month and the keys |
| One tenant's month | 36 ms | 90 ms, with no network |
| All tenants' month | 27 CPU-s | 27 s on one thread, with no network |
| A backfill from a month ago | One row, and later checkpoints are passed over | An adjustment to each of 744 hours and 44,640 minutes |

Folding at a read wins wherever a key changes less often than its tenant's windows pass. **For frequent samples it loses:** 5 million keys that each report hourly are 3.7 billion rows a month, which at
the 3.6 µs a row measured here is hours for an export. Remembering each day's values beside its checkpoint would mend that, if the windows' changes were also stored apart from their other rows.

Other costs. The sink asks for each window that it copies, and one minute of these 5 million keys took 7 CPU-s. A tenant with a million keys in one window read in 2 to 9 s on busy cores, and another tenant's reads
took 20 to 410 ms meanwhile. An export of all tenants does wait for it. A cluster with no levels makes no further call in `usage`, and one small one for each request of an export.

## What failed

- **The first version walked every window since the first level,** to see who defined it and to read it. Seeds whose clocks jump a year ahead never ended. It now goes from one epoch to the next, and asks the store for the next window with rows.
- **Restating with a version that was still loading ended every level,** since control learns a build's levels as it loads. That is now refused, and so is restating before the ledger has that epoch.
- **A backfill in a cluster's first seconds was read before the ledger knew of any level.** It now waits for that epoch.
- **Four of 1,000 seeds had a wrong level after a flaw,** in a span that the flaw did not cover. That led to `levels_in_doubt`. The simulator's check passes over a key from a flawed window only if the reader allowed an incomplete invoice.

A retired version [still computes the levels that the base lacks](bugs/levels-of-a-retired-owner.md).

## A tenant with too many keys

Live keys have no limit, since they cost only that tenant's reads, and holding its events would hold its stops too. Past 100,000 keys its reads wait among the large ones.
Each change is a row, so the limit on a tenant's new rows covers a flood of them. `status` named the tenant in a run of each. On busy cores, 150,000 keys read in 4.9 s, and another tenant meanwhile in 0.05 to 0.7 s.

## Distinct counts in PostgreSQL

Windows' counts do not add up, so the sink copies each sealed window's members, adjustments included, and `period_totals` counts them. Asking the cluster for each month would have been smaller, but the sink
cannot know the months' zone. The function checks that the members of the windows are as many as their counts say, so one that expired before it was copied gives an error and no low number.
