# `--remember` is a promise

## The problem

A sender must know for how long a resend is safe. In 0.4 that was `--remember` "as room allows": [a day at 40,000 events/s, 2½ hours at 200,000 and 26 minutes at 2M](new-time.md#what-cannot-be-fixed).
It moved with the load, and differed by replica. The load is highest after an outage, which is also when senders resend.

## What gives way

No machine holds any rate for any span, so one of three things must.

| Option | Why, or why not |
| --- | --- |
| The span, with a louder warning | A double bill cannot be taken back, and the sender never sees the warning. |
| The span, by a replicated decision | All replicas would agree, but a sender would still learn of it afterwards. |
| **New events** | Chosen. A 429 loses nothing, and `lateness` already worked this way. An operator who prefers the risk shortens the span, and the trail records that. |

That deleted the search by time, the sweep's depth and its timing, the cuts for memory and disk, the path for `late bill`, and moving leaders off nodes that had forgotten more.

## Room

Identities now take all of a node's spare memory, where those past `lateness` had a tenth. From 97% of that, each log moves its oldest volume to disk, up to 16, and sweeps those for every event. Then the node is full.
The disk is no longer rationed: the limit is the reserve at which all ingest stops. A full log still answers a run that has only duplicates, unless its followers lack the disk to confirm that.

Calculated for three nodes of 32 GB with heaps of 8 GB, which each hold 4.4 billion identities in memory:

| Events/s | 0.4 caught a new time for | Memory now lasts for |
| --- | --- | --- |
| 40,000 | the day, with 33 volumes swept | the day, with none |
| 200,000 | 2½ hours | 6 hours |
| 2,000,000 | 26 minutes | 37 minutes |

The number of volumes on disk could have followed the rate, as in 0.4. But a full node's rate falls to nothing, so it would take on ever more, and never catch up afterwards.

## The forecast

Each node knows the age and size of each file, and its rate over the last four generations. It adds that rate, takes off each file when it is due, and reports the first moment at which the room is used up.
A straight line through the recent growth was the other way. It cries wolf all through a cluster's first day, although expiry will level it off.

The room counts only as many volumes on disk as half of the cores can sweep at that rate, at 3 µs a look-up. Beyond those, senders get 429 from overload before the node is full.
On a cold disk a look-up takes [ten times as long](new-time.md), so there the forecast can be late by up to that part of the room, 40%. The log's own growth is left to the disk's alert.

One run on disks of 450 MB at 300,000 events/s: a minute ahead it forecast the time within 10 s, and `retention --remember 20s` had events accepted again 10 s later. With full memory, two more nodes did so in 12 s.

## Two races

- A node may hear a log and not control, and so miss that the span was raised. It forgets only what had expired at the last log time that it heard from control.
- A shorter span is applied at the next entry, not at the next generation, since senders are waiting. Files that a snapshot links are freed at the next trim.

## The upgrade

A cluster of 0.4 is set to 24 hours whether or not it could keep them. Taking that for a promise would stop a busy one within the hour. So a stored retention without `remember_set_by` is only a wish.
Once every log has a leader, control logs the least span that any node reports it can keep: 80% of its room, at the higher of its present rate and the mean over all that it holds, since senders stop for an upgrade.
Volumes on disk beyond what can be swept bound it too. If that is shorter than the wish, `status` warns until an operator sets the span.

`remembered_since` at the upgrade was the simpler choice. But a cluster that was an hour old would have been held to an hour, and a young busy one to more than it could keep.

A tester upgraded real clusters of 0.4 at 10,000 events/s, in generations of 50,000. With memory for 1.5M or 1.8M identities, the fitted span held, with no 429 after the restart. With 600,000, nodes were full now and then,
and the rate fell to 40 to 60%, mostly with no forecast. The likely cause is that a generation was more than the 3% of memory that is left while volumes move to disk; at real sizes that takes a rate that fills memory within 8 minutes.
Leaving 0.4's volumes on disk out of the fit was tried: it cut a span of 6 minutes, which held, to 4, so it was dropped.

## Cost

While identities fit in memory, an event takes the same path as before. `bench --load bare --rate 200000 --seconds 20 --ramp none`, with `--remember 24h`, twice each in turn on a busy machine:
0.4 took 3.59 and 3.47 CPU-seconds a million events, and this 3.38 and 3.44, with an ack p99 of 71 to 75 ms in all four. That is no difference. Past the memory, a sweep costs what it did.

A cluster of 0.4 with room for 2 million identities, at 10,000 events/s, was upgraded. It started with `--remember 2m`, of the 200 s that would fill it.

Later, all of 0.5's fixes so far (80521c7c) ran in turn with 0.4.0 on 32 quiet cores: `bench --windows 10s,20s --seconds 20`, 1M events/s, every run exact.

| | 0.4.0 | 80521c7c |
| --- | --- | --- |
| CPU-seconds a million | 2.89, 2.70, 2.59 | 2.39, 2.35, 2.50 |
| Ack p99, ms | 99, 102, 97 | 97, 93, 97 |

So the promise costs nothing in a young cluster. Nobody worked on speed, and the gain has not been traced to a change. Such a run fills little of a day, so it says nothing of a full node.

## What is left

A day is not cheap: 4 bytes of memory for each identity on each replica, a start reads all of it, and a new leader builds its screen from all of it. A split doubles them for the whole span, so it needs more spare memory than it did.
