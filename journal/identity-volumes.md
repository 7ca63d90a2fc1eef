# Identities in volumes

How volumes are filled and indexed was later [changed, for less CPU](identity-cost.md).

## The problem

The [rings](identity-growth.md) took 5.5 bytes an identity on each of three replicas, which was half of Meterline's memory. A start
built them from every file, and they had no way to keep an identity [on disk only](long-memory.md). The goals were 11 bytes for the
three replicas together, a start that builds little, no slower failover, and 60 ns an event.

## What was built

A **volume** is a run of files with one table of 18-bit tags, 28 to a cache line. The newest is filled one file at a time, and is a
tenth of the store. A full one is written once and never changes. The number of a tag's file is needed only after a match, so it stays
on disk, which leaves 2.5 bytes in memory. The same file loads at a start, goes into snapshots, and serves look-ups once its table has
left memory. A fingerprint takes 11 bytes, since its block tells the twelfth.

Ten or more tables would cost a leader as many cache misses. So a leader alone adds a **screen**: a Bloom filter of 7 to 12 bits an
identity, which it builds from the files in the background. A new leader judges at once without it.

## Options

`identity-volumes/VolumeBench.java`: one store of 60 million, 1% resends, on a quiet 8-core EPYC VM, one run each. CPU is for the whole
process in ns an event, growing and then steady. Reads are of files, for each 1,000 events of a steady leader.

| Build | Leader | Follower | Bytes, three replicas | Reads | Start, ns an identity |
| --- | --- | --- | --- | --- | --- |
| Rings (`rings/`) | 379, 146 | 86, 48 | 16.7, 16.2 | 9.1 | 14 to 36 |
| Rings with 12-bit tags | 408, 217 | not run | about 12, reasoned | 16.1 | 28 |
| Volumes of a quarter, all probed (`probe-all/`) | 459, 223 | 86, 83 | 10.0, 11.0 | 7.7 | 7 to 11 |
| **Volumes of a tenth, with a screen** | 292, 149 | 120, 74 | 10.3, 11.1 | 7.3 | 3.4 to 3.8 |

The narrow rings only masked their tags, to count the reads that 24-bit slots would cause. They miss the goal even so. The benchmark feeds
a store ten times faster than a log does, so a second screen is being built for much of its time, and is counted. At 120 million a steady
leader took 236 ns, and 131 with rings.

**No index on followers** saves two thirds of the memory, but an election must then build it: 30 to 44 ns an identity, or 11 s and more
for the 360 million of one busy log.

**A mapped index** (`MappedBench.java`, 360 million) lets followers hold nothing. The times are until 400,000 look-ups are done, one at a time.

| A new leader's tables are | in the page cache | on disk |
| --- | --- | --- |
| in memory already | 0.46 s | |
| mapped | 0.73 to 0.81 s | 1.6 s, reading 1,267 MB |
| read in | 2.9 to 3.8 s | 6.9 s |

Mapping did better than expected, on a disk that gave 800 MB/s. But random look-ups fetch the whole index, which is 10 s at a
cloud volume's 125 MB/s, and the page cache that prevents that is memory too. Look-ups also stayed 30% slower. An index on the leader and one
follower has the same cost whenever the third replica wins, and was not built.

## In a cluster

`bench --partitions 6 --rate 500000 --ramp none --lateness 60s` on the same kind of VM, with stores growing to 7 million. The figures are
profile samples inside the store, in ns an event for three replicas. They are single runs, and differ by about 8% without cause.

| Step | ns | What moved |
| --- | --- | --- |
| Rings | 521 | |
| Volumes, all probed | 740 | Probes alone were 290. |
| The screen; tags go in as a sweep when a file is sealed | 520 | Probes fell to 48, and inserts from 115 to 80. |
| Claims kept in the open file's blocks; overflow steps backwards; the screen rebuilt sooner | 556 | The claims' hash table, 90, went. Searching blocks and rebuilding took as much. |
| Files four times larger in small stores; suspects' blocks loaded together | 455 | Inserts fell from 75 to 43, and searching blocks from 56 to 24. |
| Huge pages for small tables, by `mmap_threshold` | 425 | Within the noise. Not kept. |
| The screen tested and set in one visit | 467, against 497 just before | |
| The screen catches up in the background; three logs in place of six | 393 | Not one change's gain. |

Decoding files into plain columns, and finer slices, then took a steady leader in the benchmark from 238 to 149 ns.

With bare events at 1.5M/s on three logs, and stores of 50 million, rings took 474 ns and volumes 465. A node held 43.8 million identities in
150 MB, which is 10.2 bytes for three replicas. When a node was killed under that load on six logs, acks paused for 1.4 s with rings, and
for 0.4 s with volumes. Elections became quicker between those builds, so this shows only that volumes add less than 0.4 s at that size.

## Wrong guesses

- **A batched cache miss would cost 5 ns.** A C loop took 19 to 29 on a busy VM of this kind. The first design, with seven tables
  and no screen, rested on that guess and was slower than the rings.
- **60 ns an event.** Missed by a factor of seven. Volumes cost about what rings did in a cluster, and more in a large steady store: they buy
  memory, a quick start and the search on disk, not CPU. Writing the files alone is 20 to 100 ns for three replicas, and no other part has a fifth.
  Each event that passes the screen costs about 2 µs, and rebuilding the screen more
  often costs what it saves.
- **A new screen could catch up on the store's thread.** That paused the benchmark for 470 ms. It now catches up in the background.

Disk writes rose from 12.1 to between 14.7 and 16.5 bytes an identity on each replica, for the stored index.
