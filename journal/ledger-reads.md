# The ledger's reads and memory

Except in the last two sections, runs were single, on a 32-core machine whose load average was 35 to 80 from other work. Trust
the ratios.

## Reads wait for an entry

Ratis's `LINEARIZABLE` reads skip the quorum check for a commit index that they confirmed before, so a leader that is cut
off can answer with an old value. A read here joins the next log entry instead, and is answered from the state just after it.
Sealed windows and fixed owners need no entry. The price is an fsync for each batch of reads, and a place in the queue
behind commits. A quorum check of our own would avoid both. It was not built: it has to be right while replicas move and
at the rejoin gate, and the queue turned out not to be the main cost.

## What held the thread

`bench` showed a p99 of 150 to 700 ms for one tenant's window. A CPU profile said little: the ledger's thread was 3% of
the cluster. The first guess was that reads queue behind the fsync of 1.5 MB entries. A probe that read every 20 ms,
beside a log of each entry's size and apply time, showed otherwise. The slow reads came at every flush:

| At 500,000 events/s, 160,000 rows a window, two versions at 50% | Before | After |
| --- | --- | --- |
| Applying one entry of 1 to 1.5 MB (a flush is 3 to 6) | 8 to 38 ms | 1 to 9 ms |
| Applying the entry that also seals a window | 97 to 134 ms | the same 1 to 9 ms |
| One tenant's window, 2,000 reads: p50, p99, max | 8.3, 139, 251 ms | 6.7, 36, 121 ms |
| All tenants, 15 MB of JSON, unparsed | 0.39 to 0.78 s | 0.23 to 0.39 s |

- **Rows are added lazily.** Nobody can read a pending window, so a commit is only checked and queued, and the thread adds
  128 KB at a time between entries. A read or a snapshot of a window first adds what is left, so no answer depends on it.
  The check is one pass that notes the buckets, where it had been up to three that copied rows, and none outside a ramp.
- **Sealing has its own thread.** A sealed table never changes, so it is read from memory until RocksDB has it.
- **Whole windows** are copied on the thread and encoded elsewhere. This was already in the "before" run.
- **Sorting** 160,000 rows by name was mostly cache misses in `String.compareTo`. Rows are now grouped, and 40,000 tenants sorted.

The target of 20 ms at p99 is still missed. In the same run, young collections took 10 to 80 ms on every node, and a read
crosses two or three nodes. `bench --rate 500000`, whose client also parses and checks the rows, then gave p50 15 ms and p99
50 ms for one tenant, and 0.63 s and 1.01 s for all. A snapshot still encodes every live window on the thread, about every
ten minutes. That was not measured.

## A month of hours

744 restored hours of 24,000 rows, random tenants, through HTTP, on an idle cluster. A busy hour is amended at nearly every
one of 900 ticks, so headers outweigh the tenant's rows. They are stored as varint gaps, and a usage read now passes over
them: p50 and p99 went from 59 and 165 ms to 43 and 77 ms. The first few reads after a start take up to 170 ms.

## Memory while a version is stuck

One stuck cursor keeps every later window unsealed, while the other partitions and versions go on adding rows, until all
three replicas run out of heap.

The obvious cure is to refuse ingest. It does not bound memory: a version that was stuck everywhere has committed nothing,
and after `patch` its fastest partition runs hours ahead of its slowest, with no new event needed. It also turns a bad job
into lost usage, as refused events become too late. So the ledger holds back workers instead. Over the limit, an owner more
than four flushes ahead of the slowest cursor is not fed. The slowest is never held, so there is no deadlock, and a
healthy cluster that is simply large is not slowed. The hold is advice in the leader's replies, and no part of replicated state.

With a limit of 60 MB, 200,000 events/s and a job that always throws on 5% of buckets, live windows grew by 8 MB every 5 s,
stayed at 60 MB for the remaining 40 s, and fell to 33 MB within 2 s of `patch`. All 17.8 million events were exact. The
cost: once the ledger is full, windows that a healthy version owns alone stay pending too.

## What grows with history

- A lane's cursors are 11 bytes of JSON a partition in every summary: 22 KB at 2,000 partitions, for each version ever
  ramped. Lanes that drained over an hour ago are now left out, and summaries are encoded off the thread.
- The ledger still keeps those cursors (8 bytes a partition) and every epoch (about 1 KB), since owners are kept for ever.

## Reads by a round of heartbeats after all

With the thread no longer held, what was left of a slow read was its place in the log. A read now notes the commit index,
has the leader's appenders send a heartbeat, and is answered once a majority has replied to one that left after the read came.

| 2M events/s, `--reads 40`, a quiet 16-core machine, alternate runs, ms | Median | p99 |
| --- | --- | --- |
| By a log entry | 8.3, 7.3, 8.4 | 25.1, 22.7, 25.0 |
| By heartbeats | 5.5, 5.6, 5.2 | 15.8, 14.8, 13.5 |

Until `--reads` existed, a run had so few reads that its p99 was the worst one.

The fear in the first section was right. Our appender sent a read's heartbeat by a different path from its own, and a steady stream of reads kept a leader
from moving a wiped follower past its snapshot. A review found that, and no fault run had: see [the bugs](bugs-found-by-faults.md).

## Whole windows from bytes, and a month under load

A whole window was turned into objects, sorted as strings and encoded again. It is now sorted and rendered from its stored
bytes, and a filter by bucket is applied before the copy. So rows come in the order of their UTF-8 bytes, where it had been
UTF-16. Rendering in sorted order is one cache miss a row: touching rows ahead took 1.4 million from 550 to 280 ms. Sorting them
still takes about 550 ms, and a window of 400,000 tenants 2.2 s from request to last byte.

`ledger-reads/MonthOfHours.java` makes a backup of 744 hours of 160,000 rows, 3.5 GB, which restored in 56 s. Under 2M
events/s, a random tenant's month took 18 ms at the median and 28 ms at p99. The first read was the slowest, at 99 ms.

## Where a tenant's read goes now

Each step was timed under small senders on one 8-core VM, for 1,888 reads:

| Step | Median, ms | p99, ms |
| --- | --- | --- |
| From the client's call to the route | 1.3 | 8.1 |
| To the ledger's leader, and to its thread | 0.5, 0.1 | 6.2, 4.4 |
| The quorum check | 0.7 | 11.6 |
| Finding the rows | 0.6 | 6.9 |
| Back, and rendering | 0.2, 0.7 | 3.9, 3.1 |
| From the route to the client's return | 1.3 | 6.4 |
| All | 5.8 | 33.3 |

I expected one slow step, and there is none. At 20 reads a second the path is cold in every cache. A binary query, epochs that are encoded once and a header that is written by hand took the
median from 6.5 to 5.8. Grouping rows outside the ledger's lock, and a quorum check that no longer waits for committed entries to be applied, are for the tail. The first did not move it, and with
both it was still 33 ms. Fifteen minutes into a run with real windows and no ramp, it was 11.5. Each node stood still for collections about 1% of the time, mostly for 3 to 16 ms and at worst for 110, and a read crosses two or three. That alone sets a p99 near 30 ms on such a machine.
