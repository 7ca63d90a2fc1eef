# Batch delay against ack time

## The problem

A log entry costs 2 to 3 ms of CPU over three replicas, whatever its size: three syncs, and about twenty thread wake-ups,
which are dear on a virtual machine. That is as much as a few thousand events. A leader therefore leaves a least time
between two entries that are not full, and every ack waits for that. The target is an ack p99 under 250 ms.

## Measured

`switchyard bench --rate 1000000 --windows 10s,20s`, open loop, 6 partitions, with `-Dswitchyard.leastLingerMs=N
-Dswitchyard.entriesPerSecond=10000` in `SWITCHYARD_JAVA_OPTS`. One run each, in this order, on one 8-core AMD EPYC VM that
also ran the generator. The VM got faster as they went (the generator's cost fell from 0.92 to 0.71), which exaggerates the
fall in cost.

| delay, ms | CPU-s per million | ack p50, ms | p99 | longest |
| --- | --- | --- | --- | --- |
| 5 | 4.97 | 18 | 430 | 526 |
| 20 | 3.26 | 25 | 124 | 181 |
| 50 | 3.07 | 49 | 132 | 292 |
| 100 | 2.56 | 79 | 132 | 218 |
| 150 | 2.38 | 106 | 185 | 246 |

Flat out on the same VM, 20 ms cost 1.79 and 60 ms cost 1.67.

## Chosen

50 ms, growing by 5 ms for each partition past ten that a node leads, up to 125 ms. A batch of 1 MiB leaves at once. 100 ms
is cheaper and meets the target too, but a producer that waits for each answer could then send only ten requests a second.

The client and the HTTP gateway used to send a round of requests every 4 ms. Against a 50 ms delay that bought little, so
it is now 10 ms.

## Wrong guess: a shorter delay gives a shorter tail

The p99 does not move from 20 to 100 ms, and is worst at 5 ms, where the cluster spends its cores on entries. So the tail
is made of something else. What was found:

- **Collections.** On a loaded 32-core machine, nodes' young pauses were mostly 10 to 70 ms, and up to 153 ms. An ack waits
  for the leader and one follower, and a batch for all its partitions, so it meets every node's pauses.
- **Compiling.** With 200 partitions, the compiler took a third of the nodes' CPU in their second minute. Most of it went on
  Ratis; see [cost-per-event.md](cost-per-event.md).
- **Trims.** Every replica checksummed, synced and deleted files at the same tick. Each now waits a random part of the flush
  interval. That went in with other changes, and its own effect was not measured.

Every leader still closes its generation of identities and starts its numbering of names again at the same tick.

## 200 partitions: taking turns

With 200 partitions the ack p99 was 282 ms. A kernel profile of a node, at 1M events/s, put 23% in Ratis's log writers (13% in
`fdatasync`, under 3% writing the inode) and 20% in three threads that mostly pass an entry along. The sparse file was a suspect,
but writing zeros ahead would double the bytes to save those 3%.

| Change | Effect |
| --- | --- |
| A follower's log writer sends the reply itself | One thread fewer for each replica; it had 4.4% of the CPU |
| A partition's follower applies every 600 ms, in turns | Appliers from 11.1% to 8.1%; followers no longer all seal identities at one tick |
| An answer that cannot move the commit index wakes nobody | Ratis's leader thread from 4.7% to 3.6% |
| A leader slows down after two slow commits, not one | One pause no longer doubles the next wait; not measured alone |

The larger cause was the tick. It reached every partition at once and restarted every delay, so all 600 replicas synced in the same
instant, seven times a second. From 16 leaders on, a node now gives its partitions turns, and a tick leaves with the next batch.

`bench --partitions 200 --rate 2000000 --windows 10s,20s --warm-up 35s --seconds 15`, on 16 cores of a quiet 32-core VM, with
the changes above in every run. One run each.

| Turns | Delay, ms | CPU-s per million | Ack p50, ms | p99 | Longest gap | Final, worst |
| --- | --- | --- | --- | --- | --- | --- |
| none | 150 | 3.84 | 218 | 4,143 (its host was short of CPU) | 355 | 125 |
| 1, so all together | 150 | 3.57 | 180 | 316 | 199 | 235 |
| none | 111 | 3.85 | 140 | 223 | 205 | 102 |
| 7 | 150 | 3.44 | 172 | 245 | 76 | 207 |
| 4 | 150 | 3.12 | 170 | 228 | 106 | 219 |
| **4** | **125** | 3.19 | 146 | 219 | 101 | 167 |

I expected turns to cost CPU, since fewer messages share a write, and they saved some. They cost up to one delay in the time to
final, and the ledger gets a node's commits in four requests instead of one. With few leaders they would only make a request wait
for its last partition, so there are none.

The cost is still about twice that of 6 partitions. One log for all of a node's replicas would leave one sync for each turn, but
needs a second copy of every byte or a log store of our own under Ratis. It was not built.
