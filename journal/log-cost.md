# What the log costs with a few groups

## The problem

With a few logs in place of 200, the budget for appending, replicating, writing and syncing was 250 ns an event. Unless a row says
otherwise, figures are cores for three nodes, from one run each of `bench --rate 500000 --ramp none --seconds 20 --windows 10s,20s` with
6 logs on an 8-core VM, 30 to 60 s after a start. Runs of one build differ by up to a tenth, and more when the host is busy.

A profile gave 0.35 cores to Ratis's code and 0.39 to its log writers. Only 0.2 of that grew with the bytes. The rest is about
2 ms an entry: three syncs of 0.2 ms, and code that runs too seldom to be optimized or to stay in a cache. One append on a follower took
0.16 ms of Java. So the number of entries matters most, and **the budget is not met** at that rate.

## Kept

| Change | Its own effect |
| --- | --- |
| One log a node, not two | Log, partition and network threads from 2.75 to 2.28 |
| All logs cut entries on one beat of the wall clock | Log writers from 0.44 to 0.39; ack p50 from 63 to 58 ms |
| A wait in which nothing more arrives shrinks | One sender that waits for each answer: 20 requests a second at 563aaad, and 29 to 43 now, on a busy machine. Other changes came in between. |
| Appends travel as varints, and a read's check asks only for the term | Decoding was 0.03, and is gone from the profile |
| Entries of 2 MiB, not 1 | Saturated at 1.3 to 1.6M events/s on 3 logs: log threads 617 ns an event, against 650 to 715 in four other runs |
| A slow commit no longer doubles the wait | Not measured alone. With [syncs 50 ms slower](log-cost/slow-sync.c), 3 logs held 1M events/s, with acks of 163 ms and a p99 of 381. |

With all of that, 3 logs at 800,000 events/s took 0.20 in Ratis's code and 0.22 in its log writers: 520 ns an event. An idle cluster with
the defaults takes 0.28 cores in its second minute, 0.12 of it still compiling, and has 97 threads a node.

## Tried, and not kept

| Option | Result |
| --- | --- |
| Log files of 64 MiB, not 16 | No difference, saturated |
| `MaxInlineLevel=6` with `InlineSmallCode=1000` | The optimizing compiler took 57 and 62 s in all, against 94 and 94. But network and partition threads cost 14% more, for good. |
| No inlining of the code around the log | 80 and 79 s against 92 and 88, and threads 4% dearer |
| Ratis and control left to the quick compiler, early | No difference |
| Regions of 8 MiB and a fixed young generation | No gain |
| A class archive, trained on a running node | 1.6 to 1.7 CPU-s until the first replica opens, against 2.3 to 3.0. It takes 57 MB and 8 s to make, and did not show under load. |

Reasoned only: sending to one follower at once and to the other every 200 ms would save a quarter of the fixed cost. But the other is what hides a
follower's pause, and only the first could win an election. A beat of 60 ms saves a sixth, out of the 20 ms that the ack p99 has to spare.
Ratis truncates a log file when it opens and closes it, so files cannot be recycled. [A log of our own](own-log.md) came later.

## Earlier mechanisms, measured again

| Without | Effect | So |
| --- | --- | --- |
| The reflection that saves wake-ups | Ratis from 0.35 to 0.42, and 14 more threads a node | kept |
| The reflection that empties Ratis's cache | Collections from 0.035 to 0.089 | kept |
| The reflection that starts an election | [Failover](failover.md) is quicker | removed |
| `dontinline` for Ratis | Compiling from 0.62 to 0.88 | kept |

[`restart.py`](one-core-restart/restart.py) kills and restarts one of three one-core nodes, at 80,000 events/s and 6 logs.

| Variant | Cores before the kill | Votes after, s | Worst 2 s ack p99 while leaders return, ms |
| --- | --- | --- | --- |
| As it is | 1.79, 1.83 | 7.9, 9.5 | 1,663, 833 |
| With a class archive | 1.50, 1.40 | 6.8, 9.6 | 1,218, 1,165 |
| No rehearsal | 1.44, 1.25 | 6.4, 9.7 | 1,496, 2,755 |
| No nice values for the node's threads | 1.98, 1.97 | 11.6, 9.0 | 967, 629 |
| Every method may be optimized | 2.57 | 13.8 | 644 |
| That, with less inlining | 2.11 | 12.4 | 695 |

The archive and the rehearsal act only after the kill, so their rows' first column shows the noise. The list of methods to optimize and the
rehearsal stay. Nice values show no gain here, but they were made for saturated cores, and these were not, so they stay too. The anteroom,
heirs, turns and the stand-in checksum class were not measured again.

## Wrong guess

That compiling was a large cost that flags could remove. It is 0.3 to 0.5 cores in the first minute, but each flag that cut it made the
compiled code slower by as much.
