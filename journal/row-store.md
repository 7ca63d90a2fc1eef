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

A table only appends. Each 900 KB becomes a run on the heap by a counting sort on the bucket, with nothing added up. Eight runs of like
size are merged into a file on another thread, a bucket at a time, in a hash table small enough for the cache. Only a bucket of over 32 KB
is sorted and cut into pages, so the tenant with 14 million meters pays for sorting and nobody else does. Sealed history has the same pages.

Runs never change. So a read takes a list of them and leaves the ledger's thread at once, a snapshot links the files, and dropping a
version's buckets is a mask. The backlog that the ledger's thread used to tidy is gone. The chunks of an unfinished commit wait in files too.

## Results

Three nodes with `-Xmx512m` on one busy 32-core machine, 150,000 events/s, windows of 10 s and 4 min. One run each.

| Input | Result |
| --- | --- |
| The folder that 563aaad left in its crash loop | Ready in 11 s, with exactly 960,000 rows |
| 14M UUIDs in `type` | Exact. At most 225 MB of heap after a collection. Another tenant's windows were final within 88 ms. |
| 14M UUIDs in `subject` | Exact. Within 296 ms. |

## What failed

- **The first run of 14M killed a node,** though the tables were bounded. A worker's flush of 15 s is one commit of over 100 MB. The
  sender's limit only stopped feeding, so the whole commit sat in its queue, and again in each replica while its chunks were staged. The
  pipe now waits and the chunks are in files. Both were changed at once, and no heap dump was taken, so their shares are not known.
- **Deleted files lingered for 15 s after their last read,** in place of counted references. A `usage` read of 14M rows reached its last
  window later than that, and got 503. Files now also stay while an older read is open.
- The simulator compared replicas by their snapshots' bytes. How rows lie now differs between replicas, so it compares them sorted.
