# Two beats

## The problem

With [one beat of 10 ms](entry-cost.md), Meterline's ack p99 was 25 to 53 ms, against a target of 20. Single events had 16 ms, and paid for it with two fifths more CPU than in release 0.4.

Figures are single runs of `bench --seconds 10 --windows 10s --warm-up 10s` on 32 cores of an AMD EPYC VM, with every total exact. Cost is CPU-s for a million events, with two versions.
"Held" is how long the VM's CPUs together waited for the host's in that run. From about 30 s on, waits say more about the host than about the build.

## What is built

**The default stays 10 ms, and both targets are still missed.** With `-Dswitchyard.leastLingerMs=6`, a router beats every 6 ms once it takes 150,000 events a second, until that falls under 100,000.
A leader applies the same rule to its log, and then waits 1 ms for a missing router, not 2. The quick beat needs six cores, and at most six nodes to call. From a least linger of 25 ms on, routers now beat every 25 ms, which was not measured.

| Meterline at 1M/s, guarded ramp | Cost | Generator | Ack p50 / p99 / p99.9, ms | Held, s |
| --- | --- | --- | --- | --- |
| 10 ms, at 060225c0 | 2.90 | 1.09 | 14.5 / 57 / 87 | 32 |
| 10 ms, a later build | 2.99 | 0.96 | 13.9 / 25.5 / 40 | 0.3 |
| 6 ms, at 060225c0 | 3.12 | 1.01 | 9.0 / 17.9 / 26 | 0.2 |
| 6 ms, the later build | 3.75 | 1.16 | 10.3 / 26.7 / 51 | 0.6 |
| The same again | 3.28 | 1.03 | 10.2 / 21.1 / 30 | 0.9 |
| 4 ms, at 060225c0 | 4.48 | 1.62 | 22 / 90 / 154 | 257 |

The quick beat was made the default on its first run, and taken back after the other two. Its median is **21 ms for a ninth more CPU**, and a default that pays more and still misses helps neither target.
Without a ramp, its p99 at 2M/s was 34 ms (held for 30 s). Of 5M/s it carried 4.0M, but was held for 515 s, so its effect on the top rate is unknown.

## A slower beat for light loads, not kept

| Cost of the nodes; ack p99, ms | 10 ms | 12 ms | 12 ms, and the senders' loop paced at 2 ms for 1 | Held, s |
| --- | --- | --- | --- | --- |
| `single-events`, side by side | 124 | 116 | 106 | 280 |
| The same again | | 97; 23.6 | 96; 26.9 | 7 |
| `small-senders`, side by side | 17.5; 249 | 18.4; 94 | | 5 |
| `small-senders`, alone | | 15.7; 30.2 | | 9 |

Single events gained 6%, and small senders nothing. Both were over limits that they meet alone at 10 ms, of 20 and 30 ms, though single events did not run alone. To try it, set `Tempo.USUAL_MS`.
With 14 ms the nodes' cost for single events went from 100 to 89, beside 71 for release 0.4. So no beat that keeps 20 ms brings back 0.4's cost.

## Choosing the beat

These ran at 1M/s with `--ramp step` and [a trace](two-beats/trace.patch), and a cold worker adds 0.4 to each cost. The generator's own cost shows how quick the VM was.

| Beat; wait for a missing router, ms | Cost | Generator | Ack p50 / p99 / p99.9 |
| --- | --- | --- | --- |
| 10; 2, two runs | 3.76, 3.37 | 1.20, 1.08 | 13.9 / 32 / 58, and 13.8 / 23.7 / 30 |
| 7; 2, with a young generation of 2 GiB, touched | 3.88 | 1.12 | 11.0 / 22.4 / 36 |
| 6; 2 | 4.20 | 1.28 | 11.2 / 22.3 / 32 |
| 6; 2, with one of 256 MiB, six collector threads, and identities synced in pieces of 256 KiB | 3.89 | 1.18 | 10.6 / 22.1 / 31 |
| **6; 1** | 3.96 | 1.13 | 9.8 / 19.5 / 27 |
| 5; 2 | 4.28 | 1.41 | 9.7 / 21.8 / 37 |
| 4; 1 | 4.21 | 1.14 | 8.1 / 18.9 / 27 |

The shorter wait matters because a gateway gets only two requests in 6 ms, and often none. Most rounds then lack a router. It makes an eighth more entries, since more stragglers miss theirs.

## The tail has no one cause

[`tail.py`](two-beats/tail.py) leaves out the requests that met each kind of stall, one kind after another. This is the p99 inside the gateway, in ms. Parsing and the generator add 3.

| Beat | All | No pauses | No long applies, judging or turns | No ticks | No identity syncs | No new log files | No syncs over 4 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 ms | 20.3 | 20.1 | 19.0 | 18.5 | 18.0 | 17.9 | 17.2 |
| 6 ms | 16.4 | 16.1 | 15.6 | 15.5 | 14.4 | 14.2 | 12.6 |

So a beat of 10 ms would only just reach 20 with every stall cured.

## Why not one log

[One log with a beat of 5 ms](entry-cost.md#the-floor-and-fewer-logs) is as quick, and its nodes cost about a fifth less. It was not built, for the last day of a release:

- One log carries about 2M events/s. A split needs nodes that have been up for 10 s, replicas that are current and an election. A cold cluster that is offered 5M/s would be behind before it could split, and being behind delays a split.
- Logs only double. A new log's parent, its first index, and how long a parent keeps identities for it all count on that. Three nodes with four logs would be a third dearer in entries, and one would lead half of the load.
- Logs never merge, so one burst would end the gain for good.

## Cheaper entries: nothing found

An entry costs about 2 ms in all: 0.7 in the log writers, 0.4 in the loops for peers, 0.4 at the leader, 0.3 in Ratis and 0.15 at the gateways. Within those, a profile is flat.

[`syncs.py`](two-beats/syncs.py) tried other ways to make a log file, on a crowded VM whose ext4 has no journal. These are two runs, with writes of 80 KiB.

| File | Waits for each write and sync | CPU, µs |
| --- | --- | --- |
| Appended to, as now | 3.3, 3.6 | 160, 167 |
| Given its size first | 3.0 | 134, 132 |
| Allocated first | 3.0 | 143, 159 |
| Written first | 2.7, 2.6 | 200, 115 |

A size would save about 2% of the cost. But a repair tells a torn end from damage by the file's length, so it was not built. One file and one sync for all of a node's logs could save two thirds of the writers' 0.44 cores. It is untried.
