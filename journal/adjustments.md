# Adjustments

## The problem

After an outage of a source that outlasts `lateness`, usage is refused, and exact billing was impossible: the late list could
not say what had counted, and a credit by hand left no record. A wrong version's sealed windows could be audited, but not
corrected. Sealed replies must not change, so both need a second kind of record, made exactly once.

## Who computes a backfill

Both options were reasoned through, and only the second was built.

| Option | For | Against |
| --- | --- | --- |
| The owner's lane, in its commits | Exactly once for free, by the lane's cursors | The owner may have no running lane, or be retired. A partition has pruned the window's epoch. A job that throws on one old event holds up every live window. Shards would each number their own. |
| **A side path of the log's leader** | It uses the whole timeline, and processes that no window waits for. The hot path gains one branch a run. | A second cursor, and a second reason to keep the log. A cold JVM at the first backfill. |

The side path hands a worker a little log of its own, in which the events are in time, with the real epochs. So the worker
has no backfill mode, and the owner's, the base's and a stand-in's rows all come from one kind of run.

## Exactly once

The root has a cursor for each log, and takes a list of adjustments only if it begins after the cursor. The leader begins each
list at its oldest unrecorded entry, so there is no gap. Replicas know those entries from the log: a later batch says what the
root has confirmed. That list stops a trim, and spares a new leader a scan. Past 1,024 entries, late events get `unknown`.

A list may be larger than a log entry, since a job can make many rows of one event. Cutting it by event would have left one
event's rows unbounded, and cutting it by row needs two attempts to compute the same. So slices are staged under their attempt,
and taken together. All of this lies in the store of sealed windows, so it takes no heap, and the ledger's snapshot did not change.

Adjustments are stored in blocks of one window and bucket, as sealed rows are. One key for each would cost three writes on
the ledger's thread for every row.

**A wrong first design.** The cursor was a log index. After `declare-current` on an older copy, a log gives out the same indexes
again, and the root would have dropped new backfills as repeats. It is now the log time and a count. This was found by
reading, and [tried later](bugs/N-old-log-takes-events-too-soon.md).

## Restating

Both sides of a difference must count the same events. So restating reads the cursors and the newest position at one moment,
and replays only the backfills up to those cursors. The root then drops a block whose window and bucket have been restated
since. A later backfill matters only to rows that are replaced, such as a peak: sums commute, so a steady backfill cannot
starve their restating. The caller reads back what was taken, and makes another pass for the rest.

Memory is bounded by halving the set of buckets until a piece fits. Each piece reads the log again, which is the main cost.

## In a guarded window

The base computes the same events. On a difference its rows are recorded, so a wrong number is never stored. The difference
also reaches the guard as a breach, since the events that expose a version may all lie in the backlog. `ExactInvoiceTest` is
that case. A guard that has ended ignores it, or an old backfill could patch a version that has long been the base.

## Figures

Three nodes with `-Xmx512m`, 6 partitions, `--windows 2s,1h`, on 32 cores that other work kept at a load of 28 to 40. Single
runs of [`BackfillBench`](adjustments/BackfillBench.java), with no live events.

| Backfill | All answered | Adjustments | All read back | Slowest window to final |
| --- | --- | --- | --- | --- |
| 5M events, 1,000 tenants | 10.8 s | 454,358 | 18.7 s | 991 ms |
| 3M events, 200,000 tenants | 8.7 s | 5,993,913 | 92.4 s | 1,061 ms |

The second is the worst case, with two adjustments for each event. Its read-back includes paging through 6M records, and was
not split from the time to record them. After both, and one restating, a replica's store took 130 MB.

Restating the first hour (1,801 windows, 301,000 differences) took 79 s, and 27 s again with nothing to record. With the
windows read in one call, a running count of bytes in place of a sum for each window, and lists of 2,000 blocks, it took 47 s
and 24 s. The log was longer by then, and the three were not measured apart.

## What failed

- Every backfill stuck on real nodes while the in-process parts were right: the little log's only tick lay before the events'
  windows, and the node's check of commits refused that. The simulator now runs the same check.
- Restating hung, waiting for the tick after a backfill. A replay's feed reads the stored log and hears of no new entry, which
  audits had never needed.
- The simulator's new traffic changed every seed, and two of 1,000 then showed a fault in overlapping recomputes.

| Planted mistake | Seeds of 100 that fail |
| --- | --- |
| The ledger takes a backfill that is offered again | 89 |
| A backfill goes to today's owner | 62 |
| An event that may have counted is backfilled | 58 |
| A follower does not remember backfilled identities | 54 |
| The log is trimmed past a backfill that the ledger lacks | 35 |
| A guarded window's backfill is not compared | 6 |

The simulator does not restate. `RestateTest` does, through three nodes at once while a backfill arrives.
