# The events behind a number, and the archive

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
history/, jars/, cuts/   backup frames, builds, and control's state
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

## Restore

| Option | Against |
| --- | --- |
| Copy every group's snapshot, and start as after an outage | It needs the same logs and shards, makes every format permanent, shares nothing with `backup`, and cannot enter a running cluster. |
| Compute the unsealed windows' rows, and give them to the ledger as a base | Guards, recomputes and restatements would each need a case for rows with no events. That is where the wrong bills have been. |
| Seal all that was open, and backfill the rest | Senders wait up to 75 minutes, or readers see final totals fall. |
| **Restore the history as a backup, and live through the rest again** | Chosen. The new cluster gets the old epochs and past ticks, and the archived events come through ordinary ingest. Afterwards it is a cluster that has had an outage. |
