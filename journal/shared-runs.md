# How often must the ledger touch a row?

## The problem

Under small senders (400,000 tenants, a quarter late) the ledger and its reads were 18% of a profile, or over 3,000 ns an event, and a window took up to 1.2 s to turn
final. The goal was a third of the cost. [The row store](row-store.md) had made each pass cheap, so I counted passes. With two window sizes, on each of three replicas:

| A committed row was | Before | Now |
| --- | --- | --- |
| written to a file and read twice, while its commit was staged | once | only if the heap is short |
| copied and grouped by bucket | 2 times, and 4 under a guard | once |
| merged into a file | about 2 times, and 4 under a guard | never in a short window, and about once in a long one |
| added up for sealing | 2 times | 2 times |
| added up again to be compared, on the ledger's thread | in every shadowed window, and in most guarded ones | only if the totals differ, and on another thread |

## The design

**A block is grouped once,** before the ledger's lock is taken. Every table that takes it holds the same run, with a mask of buckets. Runs are counted by
reference, so copying a table is free too. Blocks under 128 KB are still copied, since their index would outweigh them.

**Merges wait** until a table has 64 MB or 192 runs on the heap, or all tables have 160 MB. A later merge finds more repeats, and most short windows seal first.

| Other options, only reasoned | Why not |
| --- | --- |
| Workers or their node group rows, once for all replicas | It saves about 45 ns a row, and puts an index into the log's format. |
| Hours made from their minutes | In a ramp the two have different owners. And a minute is complete only 15 minutes later, so its raw rows would wait that long. |
| Numbers for series, and tables as arrays | UUIDs in a name would still need all that exists now, as a second path. |
| Sorted runs, so that a reply needs no sort | Three replicas would sort every row, for a read that may never come. |

## Comparisons

The guard hashed each side's rows, and compared tables only if the hashes differed. In `bench` they differed although both versions were right: the profile had the
guard's comparison at 0.7% and the shadow's, which had no such shortcut, at 1.3%. A worker may split one series over several rows, as when an amount has a finer scale. So
`RowDigest` is linear: the sum of each series' hash times its numbers, modulo 2^61 - 1. Modulo 2^64 would be cheaper. But bringing amounts to one scale multiplies them by up to 10^18, and
errors that are multiples of 2^32, as from an overflow, would keep only 14 bits.

Real differences in over 20,000 rows are worked out on another thread. No state depends on a shadow's result, so it shows when it is ready. A guard's decides whether a window seals,
so every replica takes it at the same log time, 2 to 8 s later, and waits if its thread is not done. Having the leader alone compute it and log the result would never
wait, but needs a way to begin again after a failover. The simulator's windows are too small for either path. It passed once with the limits lowered so that every
differing guarded window took the slow one, and nearly every block was a shared run.

## Results

`bench --load small-senders --windows 10s,20s --seconds 20` on one 8-core VM, one run each, in ns an event by thread over three nodes. The first three ran under a profiler, and the first had 12% of its CPU stolen.
The last two ran in turn, and are the fair pair. Other parts of the node changed between the runs too.

| | Merges | Sealer | Whole windows | Ledger's thread | Final p99, ms | Read p50/p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 594 | 510 | 1,257 | 169 | 1,176 | 13.9/280 |
| Shared runs, late merges, digests, a quicker sort and JSON | 0 | 504 | 921 | 153 | 256 | 9.7/68 |
| Less garbage, rarer snapshots | 0 | 370 | 927 | 117 | 122 | 6.5/33 |
| The same with cheaper reads of a tenant, and no profiler | 0 | 304 | 559 | 91 | 136 | 6.3/35 |
| Before, with no profiler | 604 | 320 | 995 | 184 | 439 | 6.1/168 |
| Now, with packed snapshots | 0 | 283 | 633 | 83 | 116 | 5.4/33 |

Applying entries, which is on another thread, fell from 3.8% of the profile to 1.3%. With small reads, the fair pair gives 2,260 ns and 1,114. That is half, so **a third is missed.** What is left is
the sealer's sum on three replicas, LZ4, and `bench` reading each window whole between two and three times.
For Meterline's load at 600,000 events/s these threads, RocksDB's and those of small reads fell from 400 ns to 272, and final p99 from 292 ms to 126. The huge tenant's was 250.

With real windows (`1m,1h`, 15 minutes of lateness, no ramp), in minutes 15 to 18 of small senders, the same threads took 861 ns: merges 259, the sealer 224 and whole windows 210.
Three windows were final within 87 ms, and 4,265 reads of a tenant took 4.0 ms at the median and 11.5 at p99. No hour closed in that run.

[`RowBench`](shared-runs/RowBench.java) gives each stage's own gain, in CPU ns a row. Two runs each, in turn, on a busy machine:

| | Group and merge | Add up | Sort | Interleave | JSON |
| --- | --- | --- | --- | --- | --- |
| Before, with part of the adding done by merges | 178, 191 | 78, 82 | 263, 271 | 106, 120 | 211, 220 |
| Now | 44, 40 | 116, 107 | 191, 167 | 83, 59 | 147, 101 |

The first two are paid for each replica, and the first was also paid for each size.

## Snapshots

Rows that wait on the heap are rows that a snapshot writes. At first I made snapshots rarer to pay for that, with up to 256 MB of log between them. A replica that restarted on a saturated
core then took 54 s to be current. Now each run is written once, into a pack that later snapshots link. A start loads about 160 MB at most, and replays 16 to 32 MB and a flush. That grows to 128 MB with hundreds of unsealed windows, and to
512 MB while a follower is behind.

CPU-s of the ledger's threads from a start until 8 s after the node was ready, after 400,000 bare events/s into windows of 5 s and 30 s, on a busy 32-core machine:

| | Lateness | Three restarts |
| --- | --- | --- |
| Rare snapshots, 400,000 tenants, a quarter late | 15m | 2.6, 3.3, 4.6 |
| Rare snapshots, 40,000 tenants | 15m | 1.1, 1.0, 2.2 |
| Packs, 40,000 tenants | 90s | 0.9, 1.3, 0.8 |

Release 0.2 took 6.3 with the last row's settings, but on one core and with load arriving, so the two compare only roughly.

## Wrong guesses

- I expected 25 ns a row for adding up, and 35 for JSON. They take 70 and 90 at best. On these VMs a miss of the second-level cache, or memory that was just allocated, costs more
  than the work on a row. Writing the reply's parts into two reused buffers took JSON from 124 ns to 95.
- Sorting small ties by insertion saved instructions and no time, until the rows were loaded ahead. Buffers of 0.4 and 1 MB were no better than 2 MB.
- I suspected the compiler's lower inlining. `RowBench` showed no difference beyond the noise.
