# A resend with a new time

This is release 0.4. Since 0.5, [every volume is swept](remember-is-a-promise.md). The costs below still hold.

## The problem

Such a resend looks like any new event. Only a search that every event pays for can catch it, and identities that had [left memory](long-memory.md) were
searched only by an event's time.

## What was built

Every event is also looked up in the newest volumes on disk, on the searching threads: a *sweep*. A node works out what one more volume would cost from its
replicas' rate in the last minute and the time that look-ups have taken, and allows as many as fit in half of its cores, were it to lead every log. So a
follower knows its depth before it leads, and a burst is slowed before it loses any. `remembered_since` follows that depth, within a heartbeat.

At first a sweep also ended after 2 s, in case the disk had turned cold. A tester, a model, showed that one request of 80,000 resends then counted most of them twice, while `status` promised
otherwise. Now a sweep always ends its work. The price is that a sudden load on a cold disk, or a very large request of old resends, can be answered `unknown` until the depth falls or the sender sends less at once.

Measured on one store of 60 million identities, 49 million of them in 30 volumes on disk, and runs of 500 new events. One run, on a busy 32-core VM.

| Volumes swept | CPU an event | Events/s for one core |
| --- | --- | --- |
| none | 1.1 µs | 900,000 |
| 1 | 4.1 µs | 240,000 |
| 10 | 29 µs | 34,000 |
| 30 | 91 µs | 11,000 |
| 1, out of the page cache | 33 µs, and 88 with the wait | 30,000 |

## What cannot be fixed

An identity takes 2.5 bytes of memory and 13.4 of disk on each replica. The table is reasoned from these, for three nodes of 8 cores, 32 GB and 500 GB, and volumes of a twentieth of what memory holds.

| Events/s | A day's identities | A new time is caught for | Limit |
| --- | --- | --- | --- |
| 10,000 | 0.9 billion | the day | none: 1.3 billion fit in memory |
| 40,000 | 3.5 billion | the day, and 9 hours without sweeps | none: 33 volumes can be swept |
| 200,000 | 17 billion | 2½ hours | the cores, with 6 volumes. The disk has 13 hours. |
| 2,000,000 | 173 billion | `lateness` and 11 minutes | the cores: one volume would take 6. A day would take 2.3 TB. |

To sweep 30 volumes at 2M events/s would take 180 cores, for 60 million look-ups a second. Slowing ingest to what can be swept would make most events too late, which loses more than it saves.

| Other ways | Why not |
| --- | --- |
| A leader's Bloom filter of what is on disk | It reaches five times as far for each byte of memory, but is bounded too. The 1% that pass it still need a sweep, and a new leader must read every file first. |
| One mapped index on disk | One read an event, in place of one a volume. It must be rewritten as identities come and go, and still needs millions of reads a second. |
| Decide in the log what is forgotten | The fullest replica would have to refuse events, or shorten the memory of all. |

## A replica that is short of room

Each replica forgets by its own room, and only the leader judges. Control now moves a log's leader off a node that has kept identities for under half as long as a follower's node,
and gives it none back, unless the others are busy or leaving. It goes by the disk and not by the sweeps, whose depth moves with the load. Such a node can still win an election, and leads until the next round.

[`SweepCost.java`](new-time/SweepCost.java) measures what a sweep costs.
