# How does the ledger hold more rows than its heap, and cheaply?

## The problem

At 563aaad each unsealed window was one hash table on the heap. The limit on those held back only lanes that were ahead, so a sender
that put a UUID in `type` passed it. With `-Xmx512m` and 60,000 events/s, two of three nodes died at 960,000 events, and a restart died too.
A UUID in `subject` makes each event a new tenant, so no limit for each tenant can cure the kind. Rows had to leave the heap.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
| --- | --- |
| Refuse a tenant past so many meters | It misses `subject`, needs shared state at admission, and cannot open a log that already has the events. |
| Live rows in RocksDB, with merges on read | A JNI call and a skip-list insert for each row and size, a range tombstone for each window, and write stalls on the ledger's thread. |
| Sorted runs by tenant and meter | Replies need no sort then, but every row pays for one, on three replicas and for each size. Sorting measured 350 to 610 ns a row, against 45 for grouping. Shards, `buckets=`, ramps and stored history all go by bucket. |
| **Runs grouped by bucket** | Chosen. |

## The design

A table only appends. Other threads turn each 900 KB into a run on the heap, by a counting sort on the bucket with nothing added up. They
merge eight runs of like size into a file, a bucket at a time, in a hash table small enough for the cache. Only a bucket of over 32 KB
is sorted and cut into pages, so the tenant with 14 million meters pays for sorting and nobody else does. Sealed history has the same pages.

Runs never change. So a read takes a list of them and leaves the ledger's thread at once, a snapshot links the files, and dropping a
version's buckets is a mask. The backlog that the ledger's thread used to tidy is gone. The chunks of an unfinished commit wait in files too.

[A later change](shared-runs.md) groups a block once for all tables, and merges far less. The figures below are from before it.

## Results

Three nodes with `-Xmx512m`, unless it says otherwise, on one busy 32-core machine, 150,000 events/s, windows of 10 s and 4 min. One run each.

| Input | Result |
| --- | --- |
| The folder that 563aaad left in its crash loop | Ready in 11 s, with exactly 960,000 rows |
| 14M UUIDs in `type` | Exact. At most 225 MB of heap after a collection. Another tenant's windows were final within 88 ms. |
| 14M UUIDs in `subject` | Exact. Within 296 ms. |
| 400,000 tenants with 10 meters, `-Xmx1500m`, 1m and 1h, 67,000/s for 5 minutes, one node killed | Exact, with 4M rows in a minute. Within 163 ms. |

## Making it cheap

The first version cost about as much as the hash tables, and its whole-window reads cost more. All figures are single runs.

`row-store/RowBench.java` gives CPU ns for each of 2M rows of 400,000 tenants. Its machine was busy, so differences under 25% are noise.

| Change, in order | Merges | Seal | Sort for a reply | Interleave |
| --- | --- | --- | --- | --- |
| First version | 220 | 108 | 611 | 157 |
| The reader passes over a row's numbers until they are wanted | 267 | 101 | 479 | 191 |
| One table serves all buckets of a merge | 123 | 59 | 537 | 178 |
| A radix sort that skips what names share, and a tournament in place of a heap | 150 | 77 | 348 | 99 |
| No adding up where a reply has each series once, nor of the newest runs while few rows repeat | about 60 | 56 | 130 | 70 |
| A sorter's buffer of 1 MB, not 2: not kept | | | 120 | 85 |
| One of 8 MB: not kept | | | 194 | 47 |

The lazy reader was a wrong guess. The profile blamed `Decoder.getByte` for a third of some stages, and no gain stands out from the
noise. The 60 is a measured 106 less about 45 for grouping, which by then was counted with the merges.

**RocksDB wrote sealed windows three or four times.** Each flush spans the keys of all sizes and of the headers, so it overlaps everything.
140 windows of 25 MB were stored, with a checkpoint after each minute's:

| Way | CPU-s | Written, GB | Files |
| --- | --- | --- | --- |
| As before, two runs | 42, 50 | 5.7, 7.1 | 75, 64 |
| A smaller first level | 40 | 5.8 | 69 |
| Blob files. One large tenant would make a small file at each flush. | 24 | 1.8 | 274 |
| **One ingested table file for each window of over 8 MB, in a family of its own** | 13 | 1.6 | 148 |

**One tenant's reads waited for the ledger's thread.** `bench --load small-senders --ramp none --rate 120000`, on a quiet 8-core machine:

| Change | Read p99, ms |
| --- | --- |
| Before | 44 |
| The sealer writes the snapshot and flushes RocksDB | 32 |
| Other threads group the rows | 23 |

With 15 unsealed windows, at 150,000/s for 4 minutes after warming up, it was 35 ms before both, and 22 and 24 after. That misses 20 ms.
With a ramp on the same machine, which then has no core to spare, it is 188 ms, beside an ack p99 of 1.5 s. A comparison in shadow still
runs on the ledger's thread.

The ledger and its reads, on three replicas, by async-profiler. The snapshots of other groups are counted in too.

| µs an event | 563aaad | First version | Now | Of that, `bench`'s reads of whole windows |
| --- | --- | --- | --- | --- |
| Small senders, with a ramp | 5.0, on another machine and overloaded | 4.4 | 2.4 | 1.0 |
| Meterline | | | 0.25 | 0.05 |

The aim for Meterline was 0.15. Not tried: workers that group rows once for all replicas, and hours that are made from their minutes.

**A restart** replays at most half to all of 16 MB, or of the rows that the snapshot had on the heap, and one flush more. While a
follower is behind, it is 512 MB. That is as before, but the snapshot's files are only linked, and the heap holds few rows. After 4M rows,
the ledger took 0.08, 0.09 and 0.41 CPU-s of a node's start, against 0.76 and 1.53 at 563aaad. A third run of that gave no profile.

## What failed

- **The first run of 14M killed a node,** though the tables were bounded. A worker's flush of 15 s is one commit of over 100 MB. The
  sender's limit only stopped feeding, so the whole commit sat in its queue, and again in each replica while its chunks were staged. The
  pipe now waits and the chunks are in files. Both were changed at once, and no heap dump was taken, so their shares are not known.
- **Deleted files lingered for 15 s after their last read,** in place of counted references. A `usage` read of 14M rows reached its last
  window later than that, and got 503. Files now also stay while an older read is open.
- The simulator compared replicas by their snapshots' bytes. How rows lie now differs between replicas, so it compares them sorted.
