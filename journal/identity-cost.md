# What an identity costs

## The problem

[Volumes](identity-volumes.md) cost 730 ns an event over three replicas, hashing aside. That was a ninth of Meterline's load on these machines, and over a third
of `--load bare`. The goal was 250, with 11 bytes of memory, exact answers and no slower failover. **It now costs 290 to 450, so the goal is missed.**

The profile showed the same thing three times: a replica paid a cache miss to put an identity in its block (82 ns for three), more to put its tag in a
table (133), and a growing store then built most tables again. All figures here are from 8-core EPYC VMs, one run each. On such a VM a C loop measured these prices:

| Step | Price |
| --- | --- |
| A random cache line, 256 loaded together | 10 ns in 16 MB, 20 in 256 MB, 25 in 1 GB |
| The first touch of memory | 0.7 ns a byte, and 2 to 4 with huge pages |
| Writing a file into recycled pages | 0.33 ns a byte |
| Reading 2 KB from the page cache | 1.35 µs |

So a follower can afford no random access at all, and a leader one.

## What was built

- **A follower only appends.** Each 32,768 identities are sorted by their top byte, within the cache. When a generation ends, another thread takes one top
  byte at a time from all those chunks, and counts and sorts it into the file's blocks.
- **That sort also makes the table.** A table is now a directory and an array of 16-bit tags in the same order, so a tag costs one more store. It takes 2.25 bytes,
  not 2.46. A file's own table is never written: a start builds it again.
- **Tables are merged, not filled.** Past 20 to 32 tables, some neighbours become one, from their files. Only those are stored.
- **A leader's one miss does two jobs.** Each line of its screen also holds the heads of two hash chains through the unsorted tail. A follower has no such index.
- **A new leader screens in two steps:** the newest quarter, which has most of the tables, and then all.
- **Reads leave the log's thread while they average over 50 µs.** A restarted node with a cold page cache had been seen to answer no batch for 90 s, while that thread
  mostly waited. The switch is tested with a false clock; its gain on a cold disk was not measured.

## Measured

In a cluster: samples inside the store, in ns an event for three replicas. Only the store differs between the builds.

| Load | Before | After | Disk bytes an event |
| --- | --- | --- | --- |
| Meterline at 600,000/s, `--ramp none` | 730 | 291 | 194, then 179 |
| The same with a guarded ramp, which runs long enough to merge tables | 729 | 430 | 208, then 190 |
| `--load bare --ramp none` | 693, 768 | 335, 340 | 125, then 107 |

The whole of `bare` fell from 2.04 and 1.98 CPU-seconds a million to 1.47 and 1.63. Once the log bypassed the page cache, no pages were recycled any more, and the
store's part of `bare` was 452, of which 143 was the kernel finding pages for its files.

`identity-cost/StoreCost.java`: one store of 60 generations, with 1% resends. Pairs are growing, then steady.

| Identities | Store | Leader, ns | Follower, ns | Three replicas, ns | Memory for three, bytes | Written by each, bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 60 million | before | 326, 250 | 112, 66 | 550, 382 | 10.0, 10.5 | 16.5, 14.9 |
| | after | 139, 141 | 35, 40 | 209, 221 | 10.1, 10.4 | 14.0, 13.8 |
| 420 million | before | 408, 303 | 138, 112 | 684, 527 | 9.7, 10.1 | 16.7, 15.0 |
| | after | 224, 202 | 57, 70 | 338, 342 | 9.3, 10.3 | 14.3, 14.3 |

**Failover** is a trade. A new leader must first index the tail, at about 33 ns an identity: 0.1 s for 3 million, and a segment ends at 6 million. In return it is slow for
less time. At 420 million it took 1,060 ns an event until 2 s of building were done, 600 for 8 s more, and then 90. Before, it took 1,800 for 12 s. Those builds read from the
page cache; from a disk they take as long as reading 11 bytes an identity. A start takes 1 to 2 ns an identity at that size, where it took 5.

## Each step

| Step | Its own gain |
| --- | --- |
| Keep the blocks and tables, but load a batch's lines first, use larger files, and build each table at once (`scatter/`, `lines/`) | **None.** `bare` was 821, and a steady follower 103 against 70. Dropped. |
| The two sorts, the new table and the chains | `bare` 693 to 378, Meterline 730 to 297. They were not built apart. |
| Link an event when it is screened, not when it is claimed (`second-visit/`) | Linking fell from 43 to 5 on `bare`, and from 26 to 6 on Meterline. It also made undoing a lost claim unnecessary. |
| A screen of 16 bits each, not 13 | A steady leader's background fell from 64 to 32, for 0.4 bytes. The machine was also quieter, and a roomy screen from the growing phase lasted longer. |
| Merge tables of like size, and allow more of them | At 420 million a follower fell from 92 to 70, and wrote 14.3 bytes, not 16.1. |

`merge_policy.py` counts how often a steady store reads each identity for merges:

| Rule | 60 files | 120 | 800 |
| --- | --- | --- | --- |
| The cheapest merge, at 20 tables | 1.0 | 1.6 | 6.5 |
| The merge whose largest table grows most, at 20 | 1.0 | 1.3 | 2.4 |
| The same, at 2.3 times the root of the files, from 20 to 32 | 1.0 | 1.0 | 1.7 |

The thresholds for screens and segments are millions, which the tests against a plain set seldom reach. So those tests also ran once with every threshold 30 to 2,000 times lower, for 240 seeds, and found no wrong answer.

## Wrong guesses

- **Loading lines first would make a scatter cheap.** It moved the wait into the loads: 26 ns an identity, with only 4,096 places to write.
- **A line that was just loaded is free to visit again.** It cost 5 to 9 ns in runs of 500, and 40 in runs of 15,000. The likely cause is the TLB; that was not measured.
- **The cheapest merge is the best.** It keeps taking the table that it has just made. A benchmark with one file a generation hid that.
- **A screen that is never rebuilt is only slower.** With chains it is quadratic. One node spent 15 s of 20 walking them, and only one run in eight showed it. By reading, a
  follower's rehearsal had kept the smallest screen. Now any overfull screen is replaced at once by one of the tail alone.
- **The design would be smaller.** The package grew from 3,900 lines to 4,500.

## Not built

All of these were only reasoned.

| Option | Why not |
| --- | --- |
| One table on every replica, and no screen | Three misses an event, and it cannot serve the search on disk. |
| Each file is its own index, with no merging | A miss on disk would read every file of 20 minutes, and a new leader would probe a hundred tables. |
| Screens built from the tables in memory | No reads, and ready in seconds. But it would pass exactly the events that the tags mistake, so 0.25% of all events would read a cold file. |
| Followers write past the page cache | It saves up to two thirds of the 20 to 140 ns for pages, but only until a merge reads the files back, and adds disk reads. A first try died on a fault of Java 17 with heap buffers. |

## What is left

Of the 430 ns on Meterline's load, about 100 is the kernel finding pages and copying files, 70 confirms resends and the screen's mistakes, 50 is the screen, 50 the two sorts and 45 merging.
