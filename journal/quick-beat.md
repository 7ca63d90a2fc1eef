# A beat of 10 ms

## The problem

In release 0.4 an ack took 52 ms, with a p99 of 95, where a sync takes 0.5. It waited for three timers: a loop's pace of 4 ms, the routers' beat of 25 and the leaders' of 50.
The targets were a p99 of 20 ms, two fifths of the cost, and 10M events/s on three nodes. **All three are missed.** Acks are about three times quicker, and the five times as many entries cost more CPU than anything here saved.

Figures are single runs of `bench --windows 10s --lateness 5s --ramp none`, in the first minute of a cluster, with every total exact. Two AMD EPYC VMs ran the nodes and the generator.
**A** gave them six cores of a busy machine, whose speed varied twofold. **B** had 32 idle cores, at under half of A's best speed. Compare only figures that stand side by side.

## What is built

| Change | Its own effect |
| --- | --- |
| Routers send every 10 ms of the wall clock, and a leader cuts once it has as many runs as in the last rounds | A, 1M/s: ack p50 from 57 ms to 19, and cost from 2.0 to 2.4-2.7 CPU-s a million. With A at its best, 12 ms and a p99 of 25. |
| Senders that are few, or wait for their answers, skip the beat | With the row above, side by side on A: 1, 8, 64 and 512 such senders made 177, 608, 5,420 and 22,000 requests a second, against 45, 188, 1,590 and 9,400. Idle: 0.15 cores against 0.19. |
| A missing router is waited for 2 ms, not 5, and queued runs share the entry | A quarter of the cuts had waited out those 5 ms, since the number of runs varies. Not measured alone. |
| Requests arrive in reused arrays, and a log lets go of entries every MiB | Together, a node's garbage fell from about 160 MB/s to 100, and its usual pause from 5-9 ms to 3-7. |
| A busy worker is fed 20 times a tick | It keeps that at the rate of 0.4. Not measured. |
| Logs split when most nodes judge one for 55% of 20 s, and have idle cores | B carried 5.8M/s with six logs, against 4.8M with three in an earlier run. The busiest leader's thread was still at 87%, and one of the generator's at 93%. |

A node with one core keeps the beats of 25 and 50 ms, and one with two or three has 25. Those, a slow disk and large clusters were not measured again.

| On B | Cost | Ack p50 / p99 / p99.9, ms |
| --- | --- | --- |
| 1,000/s, beside two other clusters | 1.4 cores, a third of it compiling | 7.5 / 24 / 41 |
| 1M/s, two runs | 3.2, 3.1 | 14 / 30 / 45, and 14 / 37 / 52 |
| 2M/s | 2.8 | 29 / 407, of which 389 in the generator |
| 2M/s, with a heap of 2 GiB touched at the start | 2.5 | 18 / 33 / 48 |

## Where an ack's time goes

Medians on B, in ms after the beat. An event has waited 5 ms for that on average.

| | Sent | Arrived | Cut | Applied | Answer at the gateway |
| --- | --- | --- | --- | --- | --- |
| 1M/s | 0.5 | 1.0 | 3.7 | 5.6 | 6.0 |
| 2M/s | 0.7 | 1.3 | 5.4 | 7.6 | 7.9 |

So with no stall at all the p99 would be near 20, and judging is the largest part after the wait. Two kinds of stall make the rest:

- **The disk.** A sync's p99 was 5 to 10 ms. In [`burst.py`](quick-beat/burst.py), syncing 64 MiB at once held a log up for 30 ms, syncing each MiB for 9, and deleting 192 MiB for 16.
  Identity files are now synced every 2 MiB, which did not help: that is the second run at 1M/s. Its stalls gather just after a checkpoint's tick, when all nine replicas write. Resting between those syncs is untried.
- **First touches of memory within a collection.** A young pause takes 3 to 10 ms. Those of 100 to 1,100 ms were nearly all kernel time, and G1 answers them by growing into more fresh memory.

| Three nodes on B, for 20 s | Pauses over 2 ms | Their sum, ms |
| --- | --- | --- |
| As it is, three runs | 17 to 60 | 157 to 307 |
| `GCTimeRatio=3`, so that the heap stays small; two runs | 47, 69 | 267, 611 |
| That, with 1 GiB touched at the start | 11 | 68 |
| ZGC, at half as much CPU again | 13 | 1,645 |

Touching is not the default, since the JVM then also touches each later growth within a pause.
The stalls of 140 ms that were once seen in 0.4, with no collection and no slow sync, were not reproduced. The one of that length in these traces below saturation was a collection.

## An entry is no cheaper

Three logs now write over 300 entries a second, at 1.6 to 2.4 ms each and some 30 wake-ups. Three bare writes and syncs cost 0.47 ms and 12 of those. The rest is flat in a profile: eight messages, and Java that meets cold caches.

[These trials](quick-beat/trials.patch) [took turns](quick-beat/alternate.py) every 700 ms in one cluster on A, at 1M/s. The figures are for the threads on an event's path.

| Trial | CPU, as a share of the plain spell's: quartiles | Wake-ups a second |
| --- | --- | --- |
| None | 1 | 10,460 |
| One follower gets five entries at a time | 0.91, **0.99**, 1.06 | 8,830 |
| The commit is counted on the thread that gets the reply | 0.91, **0.98**, 1.09 | 10,330 |
| A run is judged on the network loop that gets it | 0.96, **1.01**, 1.11 | 11,150 |
| The senders' loop rests until just before the beat | 0.89, **1.09**, 1.15 | 10,370 |
| No timers on a request | 0.89, **0.99**, 1.11 | 10,350 |
| A beat of 20 ms | 0.80, **0.84**, 0.88 | 6,550 |

Only fewer entries show, though the noise could hide 5% in any row. None was kept. Nor were these:

| Option | Result |
| --- | --- |
| Log files that are written beforehand | In a bare loop, 128 KiB and a sync took 107 µs of CPU, against 157. That would be 3% of the cost, for twice the writes. Not built. |
| A beat of 5 ms | B: p50 11 ms against 17, for about a sixth more CPU |
| [Optimizing an entry's code sooner](quick-beat/early-compiling.options) | B, side by side at 1M/s: 3.02 against 3.30. With all thresholds lowered, at 6,000/s on A: a fifth less after 40 s, and **the same after 100 s**, with a dearer start. Its effect on a recovery is unknown, so it is not used. |
| Leaving that code to the quick compiler | A tenth less after 40 s, and a quarter more after 100 s |

Netty's native transport was [tried before](one-loop.md#tried-and-dropped), and not again.

## One log, or one for each node

| | `--logs 1` | Three |
| --- | --- | --- |
| Cost at 1M/s: A; B | 1.3-1.4; 2.6-2.8 | 1.7; 3.1-3.3 |
| Ack p50, ms: A; B | 12; 21 | 12; 14-17 |
| Highest rate on B | 2M/s | 4.8M/s |
| Rate at which nodes of 32 GB keep a day's identities, calculated | 133,000/s | 228,000/s |

One log is about a fifth cheaper, and the default stays three. A split would come too late for a burst, needs twelve cores a node, and is refused once identities fill 44% of their room. The loss in a failover was not measured.

## Wrong guesses

- That hand-offs between threads were what made an entry dear.
- That a leader could expect as many runs as its last entry had. One late router then made two entries of every round, for good. `RoundWatch` counts by rounds.
- That one log had collapsed under load, to 25,000 events/s. Windows were a steady 17 s late, and a later run with three logs did the same as its logs' times skipped 14 s. So the machine's clock had probably jumped,
  and events from ahead of log time were turned away. Totals stayed exact.

## One event a request

At 20,000 events/s on 32 cores, 26c54b60 and 881fcb07 ran in turn three times. All were exact. The beat is the likely cause of the added 0.75 cores, but other changes lie between these builds.

| | 0.4 | With the beat |
| --- | --- | --- |
| CPU-s a million, two versions | 75.3, 72.2, 76.0 | 112.6, 113.2, 114.8 |
| Ack p99, ms | 70.1, 70.0, 70.7 | 16.0, 16.7, 16.4 |
| Disk bytes an event | 241, 240, 240 | 394, 397, 393 |

### Where it goes, and the floor

A profile of 29056838 at that load, on six cores, in ms of CPU a second over the three nodes:

| Part | ms |
| --- | --- |
| Senders' loops: the kernel writing replies, which on loopback includes delivering them | 317 |
| The same loops: the kernel reading, polling and waking | 135 |
| The same loops: all Java, of which HTTP's decoder 49, the event's 34, and hashing the token twice 23 | 425 |
| Writing, sending, judging and applying entries | 690 |
| Compilers | 208 |
| All | 1,900 |

So the kernel alone takes 23 µs for a request here, and the target of 25 for everything is at this machine's floor. No Java frame of a request has over 3% of the whole.
Keeping the token's hash with the connection would save about 1%, and was not built. What 0.5 added is paid for each entry, and so shrinks as the rate grows.
