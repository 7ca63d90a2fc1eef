# A day of identities in 7 bits each

## The problem

[`--remember` is a promise](remember-is-a-promise.md), and an identity took 4 bytes of memory on each replica. Three nodes of 32 GB kept a day only up to 46,000 events/s, and past their memory every event swept the disk.
The goal was 200,000/s for a quarter more CPU, with acks and failovers as before. That is 17.3 billion identities on each node, in 17.25 GB: **8 bits each, for everything.**

## The prices

All figures are from 32-core EPYC VMs. Those marked *busy* shared the machine with heavy work. They are single runs unless several are given. The programs are in `identities-for-a-day/`.

| Step | Price |
| --- | --- |
| A random read that misses the page cache (`ReadCost`) | 32 µs of CPU, with or without `O_DIRECT`, and 100 µs of waiting |
| One that hits it; opening the file | 1.5 µs; 3 µs |
| Cache lines at a random place, with many loads in flight (`misses.c`, *busy*) | 12 ns for one, 34 for 4, 87 for 12 |

So each 1% of new events that reach the disk costs 320 ns an event. A perfect filter of `b` bits passes 2^-b of them, and a store of `K` parts passes `K` times that.

## Options

Calculated from those prices, in ns an event for the cluster.

| Option | Reads for each event | Cost | Verdict |
| --- | --- | --- | --- |
| One merged index on disk, and no filter | 1 | 32,000 | 6 cores |
| 7.5 bits on every replica, 24 parts | 0.2 | 6,500 | The parts take 4.6 of the bits. |
| The same, merged into one part four times a day | 0.015 | 500, and 500 to merge | It rewrites 190 GB each time, and a snapshot holds the old copy. |
| A cuckoo or quotient filter, which can forget | 0.04 | 1,300 | It spends 3 bits on itself, and needs the merged index too. |
| Bloom filters, 12.5 bits for leaders and 5 for followers | 0.07 | 2,100 | They waste 31% of their bits. |
| Filters on leaders only | nearly 0 | | A node that takes over a second log has no room for it, and reads once for each part until it has loaded gigabytes. |
| **Ribbon filters in layers: 14 bits for leaders, and 4 for followers** | 0.003 | 100, and the probes | Built. |

A ribbon filter wastes 10%. Better still, each of its rows is a filter by itself, so a replica can hold any number of them and change its mind. Leaders, followers, a node that leads two logs, and a node that is only a third full then differ in one number.

## What was built

- Segments, the files of fingerprints, did not change. They alone say `duplicate`. So nothing had to be converted, and an index that is lost or damaged is just made again.
- The newest hour keeps [tags and a leader's screen](identity-cost.md), which cost a follower almost nothing to make.
- Each 256 segments, or each 24th of the room, get an **index**: 16 rows of filter, and pages that name a fingerprint's segment with one read. It takes 5.6 bytes of disk an identity, where stored tags took 3.25.
- Twice a second a node divides its memory, giving leaders 10 bits more than followers. Stores drop layers, or read them in. Up to 90,000 events/s all replicas hold all layers.
- A node is full at 7 bits, or at 13.5 if it has one log: 19.7 billion identities on 32 GB, a day at 228,000/s. Sweeps, stored tags and the forecast's model of them are gone.
- A snapshot links every file. With a day's 17,000 on a node, one each 30 s was reckoned at 400 ns an event, so a log now waits a second for each 10 files before it trims, if the disk is roomy.

## Each step

| Step | Its own gain |
| --- | --- |
| Solve a batch of equations in rounds, with no branch | Indexing fell from 56 to 40 ns an identity (*busy*). |
| Slices of 360,000, not a million | From 40 to 35. They are now 500,000. On a fresh VM, whose memory had never been touched, indexing took 67 and 72. |
| Merge indexes four at a time | See below. |
| 11% of spare places in a filter, not 9% | Matches that no layer removes fell from 0.037% of probes to 0.001%. At 10% they were 0.007%. |
| Settle resends in the three newest tables before probing the others | Judging fell from 148 to 112 ns with up to 160 tables (*busy*). No gain if resends are under 5 s old. |
| Link the tail one top byte at a time; a ring that is never copied; change screens only when the tail is short | With the next row. |
| Screens grow 4 to 16 times at a step, not 1.5 | A leader at 3.3M/s fell from 116 and 112 ns to 97 and 99. Its pauses over 8 ms fell from 82 and 81 to 7 and 5, and the longest from 160 ms to 30. |
| Sync each 2 MiB as it is written | It is meant for the acks' tail, and **costs** each replica 9 ns. |

**Merging is a real trade-off,** so both were built: `FEW_INDEXES = 32` in `Rebuild` is the loser. The samples are ns an event in the scaled-down cluster (*busy*), where the first run had only 12 indexes.

| | Probes at full size (`VolumeCost`) | In the cluster: probes | reads | indexing | all of the store |
| --- | --- | --- | --- | --- | --- |
| Each identity is indexed once | 763, for 24 indexes | 568 | 346 | 130 | 1,650 |
| Twice | 221, for 8 | 228 | 326 | 224 | 1,327 |

Its price is that the oldest index holds up to a sixth of the memory for identities that have expired, and that nothing is forgotten during a merge, which takes up to a minute.

## Measured

`scaled-down` runs Meterline at 200,000 events/s on six cores, with 95 s of `--remember`, 7 bits for each identity, and indexes dropped from the page cache twice a second. One run each, under a profiler, with the disk and the memory bus *busy*. Both were exact.

| | CPU-s a million, in two phases | The store, ns | Ack p50 and p99, ms |
| --- | --- | --- | --- |
| Memory to spare | 9.6, 8.8 | 583 | 11, 74 |
| Full | 10.4, 10.7 | 1,327 | 14, 163 |

That is 14% more, before the spare places were raised. But the store's 750 ns more would be two thirds of a path that cost 1.1, and a tenth of one that cost 7.7. The floor of this design is about 500: 210 to index twice on three replicas, 170 for 14 cache lines, and 100 for reads.
**These runs do not show an ack p99 of 20 ms,** and the full one was worse. That needs a run on a quiet disk.

`FullSize` is one log at its real size, on a quiet machine with a cold page cache. Its indexes are noise, which is all that they are to a new event. It assumes an election of 0.5 s.

| Its node then leads | Bits as follower, leader | A start | First answer after the kill | Longest wait | Caught up | Then, p99 in the store | ns an event, with the benchmark's own threads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One log (two runs) | 3.8, 13.3 | 1.9, 2.0 s | 1.1, 0.9 s | 2.3, 2.1 s | 3 s | 2.2, 2.1 ms | 1,591, 1,271 |
| Two logs | 3.8, 9.9 | 1.9 s | 0.9 s | 2.1 s | 3 s | 3.1 ms | 2,582 |

**So a failover of a full node misses its half second.** The new leader reads 5 to 7 GB, at 2 GB/s here, and until then up to one page for each event. On a network disk that would take a minute. A smaller heap helps: each GB is half a bit.
A start reads only the segments that have no index, at 15 ns an identity: up to 4 s for a log. The first after an upgrade indexes all but the newest, on all cores.

`StoreCost`, a young store on a quiet machine, twice each:

| ns an event | 0.4's store | Now |
| --- | --- | --- |
| A leader at 333,000/s | 118, 104 | 96, 85 |
| A follower, with one takeover | 35, 33 | 43, 42 |
| That takeover with a tail of 4.6 million, ms | 177, 186 | 139, 169 |

The sum for three replicas did not move, since the early syncs took what the leader gained. It is 8 times the floor of 20. At 10M/s, a log's thread spends a quarter of its time here.

A real cluster of 0.4 with 600,000 identities, and stored tags in its snapshots, was upgraded with room for a million. All were duplicates when resent with new times. It was then filled, and took events again 8 s after a fourth node had joined.

## A fourth node

Nine replicas on four nodes leave one with all three logs, and a split does not help, since a fingerprint does not say which half it belongs to. But that node need not lead. Control now hands its leaders over once memory is short, and its limit is that of a node with two logs, 22% more.
The other side of cheap followers is that shedding them frees little: five to eight nodes have no more room than four, until the logs split.

## Wrong guesses

- **A probe would cost 5 ns.** It costs 25 to 30, for 1.7 lines. Interleaving the filters of all indexes would not cure that, as adjacent lines cost 7 ns each. Merging gained as much with no new code.
- **9% of spare places were enough.** The benchmark mixed one real filter with 23 of noise, and so showed a 24th of the floor.
- **Reads should leave the log's thread from 20 µs on, not 50.** On a busy machine warm reads then left too, for 73 ns an event. Now they go only if they also take a quarter of its time.
- **Resends that were settled early could be left out of the search that followed.** The second pass then forgot them. `LeadingModelTest` failed at once.
- **The package would shrink.** It grew from 4,900 lines to 5,500.
