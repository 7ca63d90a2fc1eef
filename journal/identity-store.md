# Remembering identities in under 6 bytes

## The problem

At 2M events/s, each of three replicas remembers about 2 billion identities. `add` runs for every event on all three, and
`find` on the leader, inside a budget of 1 µs an event for the whole cluster. The goals were 6 bytes of memory an
identity, 40 ns for each call, no false duplicate, and no long pause, for a store that is not told its size.

## Three builds

1. **Full fingerprints in memory** (`identity-store/MemoryIdentityStore.java`): 96 bits and a generation in 16-byte
   slots, linear probing, expired slots reused. It writes nothing, so a restart would replay the whole horizon.
2. **Short tags in sorted shards, confirmed on disk** (`identity-store/sorted-shards/`): 32-bit entries in small, sorted
   linear-probing tables at 75 to 88% load, swept in turn to resize them and drop what has expired.
3. **Short tags in rings of one cache line, confirmed on disk** (kept): 15 pairs of a 16-bit tag and a 16-bit file number
   in each line. An insert overwrites the oldest pair if that has expired, so a steady store does no cleaning at all.

`identity-store/IdentityBench.java` measured them: 80 live generations, batches of 2,000, 1% resends, every answer
checked. The figures are wall time for each event in the third horizon, when as much expires as is added. "Background" is
the CPU time of writing files. These are single runs on a 32-core Xeon VM that had other work on it; the next horizon of
the same run differed by up to 45%.

| Identities × stores | Build | add + background, ns | find, ns | Bytes each | Longest call, ms | Reopen, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1M × 8 | full | 79 | 114 | 29.6 | 1 | |
| 1M × 8 | rings | 53 + 29 | 76 | 5.7 | 5 | 0.05 |
| 10M × 2 | full | 114 | 145 | 29.3 | 27 | |
| 10M × 2 | sorted shards | 169 + 18 | 150 | 5.6 | 19 | 0.56 |
| 10M × 2 | rings | 67 + 16 | 121 | 5.5 | 8 | 0.24 |
| 100M | full | 101 | 195 | 29.3 | 15 | |
| 100M | rings | 74 + 10 | 125 | 5.5 | 29 | 4.7 |

One run to 300M, on an overloaded machine, gave right answers, a longest call of 81 ms, and a reopen of 26 s. A store
reopens on one thread, so a restart is quicker with more, smaller partitions.

Rings take a fifth of the memory of full fingerprints and are no slower, files included. Confirming 1% of events on disk
costs about 16 ns an event from the page cache. Reads that miss the page cache were not measured.

## Wrong guesses

- **40 ns a call.** Missed: by 2x for `add` and 3x for `find`. A C loop of independent random loads takes 20 ns a load
  over 64 MB on this machine, and 39 ns over 1 GB. In the profile, loading the bucket is 27 ns of an `add` and 40 ns of a
  `find`. What counts is how many cache lines a call touches.
- **Sorted shards would take 50 ns an add.** They took 170. Shifting slots to keep the order cost 70 ns, loading two
  lines 37, finding the shard 15, and the sweep 35. A table that is 85% full is cheap to search and dear to insert into,
  and inserts run three times as often.
- **Huge pages would matter.** They halve the C loop's time at 1 GB. But `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` made no
  difference beyond the noise at 10M, or at 30M on an overloaded machine (add 125 and 134 ns, find 234 and 220 ns).
- **Mispredicted branches made the newest identities' table slow.** A branch-free chained table took it from 35 ns an
  event only to 32. Its cost was cache misses too: loading a batch's lines first, in a loop of their own, took it
  from 56 to 30 ns in one pair of profiles at 25M on an overloaded machine, after the table above was measured.
- **A chain of log indexes can prove a snapshot complete.** The seeded model test refused good snapshots: an empty
  generation has no file, and a store that starts from a snapshot inside such a gap begins its next file there. A
  snapshot now records its number of files.

## What rings cost

A ring table cannot be resized, because it keeps too few bits to move an entry. A growing store adds tables, each as
large as all before it, and a look-up probes up to four. A background thread merges them by reading the files again. So
the first horizon takes 6 to 10 bytes an identity, 140 to 190 ns a `find`, and 50 ns an event in the background, and its
longest call was 142 ms at 100M. Sorted shards stayed under 6 bytes throughout. Steady cost won, because that is where a
store spends its life.

The decision to merge compares peaks over a whole horizon. With a short `lateness`, one generation is a sixth of the
store, and comparing momentary sizes would start a rebuild at every swing.

In a profile of three real nodes at 1.5M events/s, with 15 s of `lateness` on an overloaded machine, the store took 14.5%
of the nodes' CPU: `find` 6.1%, `add` 5.0%, writing files 1.8% and merging tables 1.1%.

The doubling was later replaced by [small steps in shards](identity-growth.md). In a whole cluster, huge pages did seem to help, and merges proved too eager: see [cost per event](cost-per-event.md).

## Not built

Followers could skip the index and build it when they become leader, which would save two of the three inserts. But
reopening takes 25 to 47 ns an identity, so a node that took over 600 million would need 15 CPU-seconds or more before it
could judge an event. The limit on a gap in acks is 3 s.
