# The events behind a number, and the archive

Since 0.7 a restore [loads state](restore-loads-state.md). The restore that is described here serves only older archives, and its code is in `conversion`.

**The problem.** A dispute or a bug shows weeks later. The log is gone after two hours, and nothing listed its events. When a cluster was lost, 12,835 of 69,020 events could not be billed, though their sender had them.
One layout must serve three readers: one tenant's list, a replay of some buckets, and a restore.

## Listing

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Finding a tenant in the log | An index; a scan | A scan, on one thread of the lowest priority. An index would cost every event something, for a read that few make. |
| The cursor | An index and a place in the block; a log time and two counts | Time and counts. It means the same on each replica and in the archive, so a list survives a failover or a trim. And a forged one cannot start a reader without its dictionary, which could show other tenants' events. |
| When a scan ends | At the log's end; at the span's lateness | At the later of that and the log's last backfill. |

## The layout

```
cluster                  whose archive this is
logs/LOG/000/001/234     segments, numbered without gaps
history/, frames/        a backup that follows: its new windows and adjustments
cuts/, jars/             every four seconds, a backup's first record, the epochs and the builds
```

A **segment** holds about four seconds of one log. Its header has a checksum for each section, and its events are dealt by bucket into up to 128 sections of ordinary blocks.
Backfills stay as they were logged, since the ledger's cursor names places in their blocks.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| By tenant | Copy entries and index them; deal events out | Deal them out. An entry of thousands of events has nearly every bucket, so an index would point everywhere. |
| Two leaders | A lease; names with the term, and a manifest; create if absent | Create if absent. Both read only committed entries, so whoever makes number n is right, and the other goes on from its end. A lost reply is the same case. Nothing is ever overwritten. |
| A manifest | One object for all logs; the newest header | The header. It says since when the log is whole, which is the oldest number, and when backfills were logged. A time is found by bisection, and a missing number is damage, never expiry. |

## Repair

A replay that the log cannot serve gets entries made from the segments of its buckets, and runs in the usual worker. Rows merge in any order, so only the last log time and the backfills' order matter.

**Recomputing does not read the archive.** Its lane must catch up with the live log, which needs the exact ticks, parking and numbering. Instead, a cluster with an archive keeps its log until the largest window is due to seal,
however short `--log` is. Windows that a stuck version has kept unsealed for longer than the log are patched, and restated once sealed.

## Restore

| Option | Against |
| --- | --- |
| Copy every group's snapshot, and start as after an outage | It needs the same logs and shards, makes every format permanent, shares nothing with `backup`, and cannot enter a running cluster. |
| Compute the unsealed windows' rows, and give them to the ledger as a base | Guards, recomputes and restatements would each need a case for rows with no events. That is where the wrong bills have been. |
| Seal all that was open, and backfill the rest | Senders wait up to 75 minutes, or readers see final totals fall. |
| **Restore the history as a backup, and live through the rest again** | Chosen. The new cluster gets the old epochs and past ticks, and the archived events come through ordinary ingest. Afterwards it is a cluster that has had an outage. |

The logs and the ledger of a cluster that awaits a restore get no tick (`Past`), so their first can lie in the past. The restore raises that limit step by step, and the limit is also where it goes on after an interruption.

- **The history must not be ahead of the logs.** An adjustment whose backfill is not archived would be billed again by the resend. So the restore takes the newest cut that the logs bear out, and only the epochs from the last.
- **Sealed minutes of the unsealed hour** keep the backup's rows and versions, and count as the new cluster's own, since it has their events. Their backfills are logged again, so that `events` and `restate` see them, but [keep their adjustments](restore-decides-nothing.md).
- **Identities** are computed from the events, under a new key, so each goes to one log whatever the new cluster's shape.

## Measured

Meterline's events, three nodes and the generator on six cores, a folder as the store, single runs in a cluster's first minute, when all its code is slow. **There is no figure for 2M events/s.** On 32 cores, `bench` without an archive took 78 to 89 s and 458 to 524 CPU-seconds with its generator. All three runs with one were cut off at 100 s, after 557 to 649, and why they took longer is not known.

| What | Figure | Goal |
| --- | --- | --- |
| Lag, at 400,000 to 700,000 events/s | at most 4.8 s | 10 s at 2M/s |
| The archivers' threads beside the rest of the nodes' CPU | 17% more at 700,000/s; 13% at 500,000/s, 8% at 400,000/s with a profiler on | **10%: missed** |
| Bytes an event | 23.3, where the log's blocks take 24.0 | one copy |
| One tenant's share of the bytes ([`shares.py`](archive/shares.py)) | median 0.17%, so 0.23% of an hour with its lateness. Over 2% in 6 of 384 slices, those of the largest tenants; at most 11% | 2% |
| A month at 2M/s, calculated | 121 TB in about 5 million segments. Each is one write and one small read, and so is each of 650,000 cuts. | |
| An idle month with three logs, calculated | 2.6 million writes | |
| Restoring 9 million events from MinIO, on busy cores | 46 s | |
| AWS's client | 32 jars, 9 MB of 95. No class of it is loaded without an `s3://` URL. Start time was not compared. | |

Dealing events out, in ns an event with blocks of 2,500 ([`SplitCost`](archive/SplitCost.java)):

| Way | Cost |
| --- | --- |
| Through text and `BlockWriter`. At 1M/s it overloaded six cores. | 575 |
| **Copying columns and pieces** | 222 |
| The same, a slice at a time over 64,000 events ([patch](archive/part-by-part.patch)) | 237 |

A quarter of the profile is looking names up, and most of the rest is columns. The floor is a copy of 24 bytes. Leaders that sorted each block by bucket would come near it, at a cost to clusters with no archive.

## What was wrong at first

- A segment took its number of slices from the one before. After a quiet one, a burst had one slice, and the median tenant read 1.5%.
- MinIO answers 412 and hangs up while the body is being sent, so the loser of a race saw only a broken connection. The store now looks whether the object is there. S3's documentation adds 409 for a race, which is retried.
- [A replay committed rows of unopened windows](bugs/A1-replay-from-the-archive-with-early-events.md), and [the sink set aside what had come back](bugs/A2-sink-after-a-restore-from-an-archive.md).

## Left

- One command reads the whole restore, with all events of `--remember`. At 2M/s that is days, and `restore --remember` only shortens it. Each new log's leader should read its own buckets.
- A restored cluster does not read its predecessor's archive, so `events` and `restate` end at the restore.
- A patch without a recompute becomes one with it, for the windows that were unsealed. [Their invoices wait](bugs/BK29-restore-reprices-patched-windows.md).
- Frames and jars never expire. A log uploads one segment at a time.
- The simulator has no archive. Two leaders and a failing store are tested in `LogArchiveTest`, and the history's copy only by `chaos --lose-cluster`.
