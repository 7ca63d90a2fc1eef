# Room follows growth

**Problem.** The [main job at full size](where-the-time-goes.md) stopped after 52 minutes with 35% of its disk free. Control counted replicas, so disks filled at 1.4 to 8.1 MB/s, and a mixed request needs every log.
`status` had left the log out of its forecast, which was 80 minutes late. One full node [never freed its expired identities](bugs/full-replica-freed-nothing.md).

## What it takes to reach 85%

[`model.py`](room-follows-growth/model.py) packs logs of that run's spread into three zones. Each cell is the share of the disk that is used when the first node reaches its reserve: the median of 40 seeds, and the worst in brackets.
The reserve alone bounds disks of 25 GB at 92%. Where zones differ, the share is of the smallest zone's disk.

| Nodes | Disks, GB | By count | Moves | Moves and swaps | Twice the logs, and both |
| --- | --- | --- | --- | --- | --- |
| 60 | 25 | 65 (54) | 79 (76) | 89 (87) | 90 (89) |
| 60 | 25, 40, 60 | 45 (36) | 84 (79) | 92 (91) | 93 (92) |
| 12 | 25 | 73 (59) | 81 (73) | 89 (86) | 90 (89) |
| 12 | 25, 40, 60 | 59 (40) | 87 (78) | 92 (88) | 93 (90) |
| 6 | 25 | 80 (72) | 83 (80) | 91 (85) | 91 (90) |
| 6 | 500, 800, 1200 | 75 (48) | 95 (89) | 98 (90) | 99 (95) |

By count it gives the run's own 65%. Moves alone miss, since a fourth log overfills most takers. **Swaps are enough.** Twice the logs would add one point, and [cost CPU all day](few-logs.md), so they were not built.
The weights of `Workload` and the number of ledger shards bear on CPU and not on bytes, and are as they were.

## The design

A heartbeat gives, for each log, its identities and its entries as a `Stock`: how much there is, over what time it came, its rate, and how long it is kept. That is enough to say how large the log will be at any time, expiry included.

The **horizon** is when the cluster as a whole is full, or else has stopped growing. A node's **fill** is the share of its disk or memory that its replicas take then. One that is 4 points over the mean, and over 82%, is relieved to within 2.
A straight line through each node's free space was the other way. It cannot say what a move would change, and cries wolf before expiry has begun.

- **Early, but not at once.** A copy is cheapest while replicas are small. But any benchmark, kept up for a day, would fill its disks. So nothing moves until a node has used a tenth of its room.
- **Rates are averaged** over an eighth of the time that is left, or up to two minutes if that is more, and a replica stays away from a node that it left for a quarter of that time, or ten minutes.
- **The plan is made first, and only its net moves are copied.** It lives in control's leader alone, and the next one makes its own.
- **Two minutes lie between plans,** unless a node is over 95% full.
- **Evening out by count gives way.** It moves no log to a node that would then be pressed. Once the mean fill is over 60%, it moves logs only while some node has none.
- **A log that would take four fifths of even the largest node** is spread whatever its rate. Otherwise widening waits for 50,000 events/s.

## Measured

Control's real code, against nodes that a test plays (`RoomTest`), with rates that are off by 5% each second and copies of 20 s. It ends when the first node is full.

| Nodes | Room | Used, % | Copies, first draft | Copies with a plan |
| --- | --- | --- | --- | --- |
| 60 | Disks of 25 GB | 89 | 87, and 86% used | 69 of 180 replicas |
| 24 | 25, 40 and 60 GB | 90 | 69 | 28 |
| 12 | 25 GB | 90 | 25 | 7 |
| 6 | 25 and 50 GB | 93 | 14 | 9 |
| 24 | Equal memory | 97 | 40 | 32 |
| 9, with no zones | Memory of 1, 2 and 3 parts | 96 | 26 | 14 |

The first draft's figures include a few copies of control and the ledger.

Real nodes on one busy machine, each on a tmpfs of its own, by [`fill.py`](room-follows-growth/fill.py). One run each.

| Case | Used when ingest stopped | Forecast, and the truth |
| --- | --- | --- |
| Six disks of 500 and 900 MB, 100,000 events/s | 89% | 346 s, from the end of the moves at 70 s; 395 s. That run still took 17 bytes for an identity. |
| The same with release 0.6 | 65% | 487 s, at 60 s; 286 s |
| Memory for 4 and 8 million identities, 60,000 events/s | 96% | 202 s, from 60 s on; 201 s |
| Three nodes, one with 400 MB | Two replicas went on | 115 s, from 30 s on; 115 s |

No window was wrong. While the replicas moved, the ack p99 of 5 s was 18 to 89 ms, as it was before. They were of only 20 MB, so that says little of large ones.

## What a copy costs senders

[`copy.sh`](room-follows-growth/copy.sh) gives four nodes a core each, fills them, and then drains and undrains one at 100,000 events/s. Each step copies logs of 60 to 290 MB. A calm ack p99 is 65 to 80 ms there.
[`pace.patch`](room-follows-growth/pace.patch) sends a newcomer that can wait 512 KiB at a time, in place of up to 6 MB, and rests twice as long as each request took. It hurries if the log would outrun it.

| Pair | Worst ack p99 of 2 s, at full speed | With the patch | |
| --- | --- | --- | --- |
| 1 | 525 ms | 202 | Only the undrain counts, since the drain met a backlog. |
| 2 | 166, and seven spans over 85 | 182, and three | The steps took 18 s, and 27 with the patch. |
| 3 | 349 | 1,720 | Other work took the machine just as the patched run's drain began. |

So a copy at full speed adds about 30 ms to the p99, with single spans of 100 to 450 ms more. **The patch is not in.** One clean pair shows too little to make every drain half as long again, and a copy of a snapshot would need the same.
Separate machines must settle it, since there a copy also fills a link.

[The main job on 69 machines](where-the-time-goes.md#with-stored-acks) ran before the damping below, with stored acks. Its disks grew at 3.5 to 4.4 MB/s, and each ended with 7 to 9 GB of 25 free. But that took 430 moves of 207 replicas.
While they ran, the ack p99 of a typical span was 60 ms against 43, and windows took up to 4 s to turn final.

## Wrong guesses

- **That each trade could begin as soon as it was found.** A replica was then copied up to four times, as one improvement led to the next.
- **That a tenth, once reached, stays reached.** The plan left every node at 8%, so evening out by count took the cluster for empty and undid it: 52 copies in place of 28.
- **That rates are steady.** Twelve separate machines at their limit, with a short `--remember` and memory nearly full, moved about 40 replicas in four minutes, some of them back, and the copies added to their overload. Their logs stall and catch up by turns,
  rates were averaged over seconds, and the older relief of memory by count was still at work. A test with swinging rates made 60 moves in ten minutes, and makes 20 with the longer average, the pause between plans, and that relief left to version 2.
  The figures above are from before this change. After it, the case `memory` used 99%, with a forecast of 211 to 215 s for 212. The twelve machines were not tried again.
- **That an identity takes 17 bytes of disk.** It takes 11 until its store is large enough for an index. With a short log, a small cluster's forecast was 170 s where the truth was 260.

## Limits

- The ledger's growth is not foreseen, nor an inbox's. They count with their present size.
- Until the replicas have moved, the forecast is of the fullest node as it is, and so early.
- A swap needs room for both copies for a while. In a cluster that is nearly full when its load shifts, little can be done.
- Moves for room do not wait for a cluster that is short of CPU.
- On those twelve machines, a replica that had been left out of its group went on fetching the group's entries every 7 s for minutes, in `Refiller`. The cause is not known.
- A machine with a large disk gets more logs, and their CPU with them.
- A full replica that has fallen behind its leader's log needs a snapshot, and the leader makes a smaller one only at its next trim, three minutes or more later. In one such run of `trimmed` it was not back a minute after the shorter span.
  That run was overloaded, and lists of late events took a third of its disk. Whether it would have come back was not seen.
- After a split, files that both logs link count twice, until they expire.
