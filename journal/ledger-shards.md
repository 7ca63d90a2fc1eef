# Sharding the ledger

## The problem

On 200 one-core machines at 4M events/s, a window took 1.7 s to turn final, and 4.5 s at worst, against a target of 2 s. Every
15 s all workers flush, and 40 MB of rows had to pass through one leader's core to two followers. At 1,000 machines it would
be 200 MB.

Dividing rows is easy. The hard part is what the contract says of a window as a whole: one version number that never goes
back, whichever tenant is read, and one feed of changes with one position.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
| --- | --- |
| Independent ledgers, and each read merges them all | A window's version is 1 plus the ticks that amended *any* shard, so one tenant's read would ask all 100. The feed, backups and retention would each need a merged order. |
| Shards that only combine, and pass sums to one ledger | It removes the repeats of a row, at most 16 times. The root would still take 1.6 million rows at each close, 10 MB/s of amendments, and all of history. |
| Workers send rows to a shard, and then the same commit without rows to the root | After a crash between the two, and a `patch`, the root would learn what the new build emits while the shard holds the old build's rows. Numbers could change under one version. |
| Shards keep an outbox of receipts for the root | Right, but it is more replicated state, with its own trimming. |
| **Shards report their state, and the root merges it** | Chosen. |

## The design

A shard is an ordinary ledger for the partitions with one remainder. The number of shards divides both the partitions and
the gap between a tenant's ways, so a tenant's rows all land in one shard and no commit is split. The mapping of events to
partitions had to stay, since released clients compute it.

A report holds the shard's cursors, and a *mark* for each (window, tick, build) that added rows since the root's cursor. All of
that is already in the shard's live windows, so there is no outbox, and the root's merge is a maximum and a union: reports
may come late, twice or never. The root feeds marks to the same code that a single ledger feeds rows. So versions, `as_of`,
sealing, the feed and the backup's format did not change at all.

A read takes the header from the root, and asks a shard for the rows as of that `as_of`. They are a function of the logs, so
the shard needs no barrier. It must not have folded later amendments in yet. For that it stores the root's lowest cursor, less
one second, as the cursor of every partition that is not its own. Revealing, sealing, expiry and the hold on workers when
memory is short then all follow the whole cluster, with no new rule. A reader who is too slow starts again at the root.

Up to 200 partitions the ledger stays one group. Shards add a log entry and a call to each window's close, and a call to each read.

## Measured

One-core machines, 20,000 events/s and 400 tenants for each, `15s,1m` windows, two versions. One run each. The first row is
from the earlier run on slower processors, so it is not a like-for-like comparison of CPU.

| Machines, shards | Time to final, median and worst | The ledger's own thread | A shard's thread, busiest |
| --- | --- | --- | --- |
| 200, none | 1.7 s, 4.5 s | 7.7% of a core | |
| 200, 20 | 0.16 s, 0.45 s | 1.2% | 0.8% |
| 940, 100 | 0.44 s, 1.13 s | 2.4% | 1.6% |

## Traps

- **A cursor that is not a tick.** "The root's cursor less one second" can pass a window's sealing time while the amendment
  of a jump, which is later still, waits. Sealing then dropped it. This was seen while writing, and the simulator catches it in 7
  seeds of 200 when it is put back.
- **Open windows.** Marks were first sent only at a window's close. The root then knew no open window, and a backup would have
  said that nothing was unsealed, which is what `restore --nothing-lost` checks. They now go with every report.
- **Expiry.** A shard that applied retention itself could delete a window before the root did, and a backup would have taken
  that window for empty. A shard now drops only what the root has dropped.
- **Blaming a shadow.** The root cannot tell a slow shadow from a shard that was away. Only shards judge, and if one says
  nothing, the root records no comparison.
- **Counters outside the snapshot.** The shards' counts of ignored commits seemed too unimportant to store. The test that
  restarts the ledger at every entry disagreed, and they are stored.

Half of the simulator's seeds now have 2 or 3 shards, with readers that dawdle for up to 5 s between the root and a shard. Of
eight planted mistakes it catches seven, which are in `simulator/mistakes.py`. The eighth lets the root take a report before its
tick. No seed fails, and I could construct no wrong read, since the root shows no window that it has not opened. The check stays.

## Limits

The number of shards is fixed at founding, and a backup restores into any number. A number of partitions with few divisors
gets few shards: 400 gets 20, and 402 gets 2.

## Is one group enough for a cluster that grows?

A cluster founded on three nodes has one group for good. What loads it is rows, not events, and they come in one burst at each flush, which has the 2 s of grace to get through. With `--grace 0s`,
the time to final is the time of that burst. Six nodes and the generator on one 8-core VM, 400,000 bare events/s, about 1.4 million rows a flush (by arithmetic on Zipf's law), three or four windows a run:

| | Time to final, median and worst, ms |
| --- | --- |
| One group | 579, 1,281 |
| One group, with 8 entries in flight and not 2: not kept | 514, 972 |
| Three shards | 448, 898 |

With the usual grace, 1.8 million rows a flush were final within 185 ms. About 4.3 million, on three nodes that had no CPU to spare, took 2.2 to 2.6 s more than the grace.

So a group carries about 2.4 million rows a second in a burst if it has cores, and 1 million if it has not. 400,000 tenants with four meters make at most 1.6 million rows a flush while each is in one log. Once splits have
spread each over four logs, they make 3.7 million at 2M events/s and 5.3 million at 5M. By this arithmetic one group keeps up with 48 machines on average, but windows turn final between 0 and 3 s after the grace.
A cluster grown from 3 to 48 two-core machines then took 1.44M events/s of 400,000 tenants for 40 s. Its windows were final within 0.29 s, and the whole
node of the ledger's leader used 0.6 of a core. With 40,000 tenants at 5.2M/s they were final within 0.76 s. So the default stays.

| Option | Why not |
| --- | --- |
| Found every cluster with three shards | A fifth quicker in the run above. Every small cluster would pay a call for each read, three more groups, and four times the CPU on the ledger's threads. `--ledger-shards 3` is there for those who expect to grow. |
| Add shards as logs split | A commit would have rows for windows on both sides of the change, and so two cursors. Not built. |
| Make the sharded ledger the only mode | Folders of earlier releases keep their rows in the root, so both modes would stay. The code would not shrink. |
