# Small nodes again: silent, flooded and cold

[The first round](small-nodes.md) missed most of its targets. This one traced each miss with the same rig.

## Results

[`all`](small-nodes/all) on a 32-core AMD EPYC VM that ran nothing else, with the two builds in turn. Both got today's `load`, but their own Java client. Every checked total was exact. "Now" includes other work on the event's path.
Each list has all the runs of that day on that machine. Misses are bold.

| Seconds, at 300,000 events/s | 0.4 | Now | Target |
| --- | --- | --- | --- |
| Kill: gap in acks | 0.38, 0.66, 0.40, 0.32 | 0.38, 0.27, **0.64**, 0.20 | 0.5 |
| Kill: ack p99 in the worst 10 s | 0.96, 2.4, 1.3, 2.4 | 0.51, 0.35, **1.27**, 0.40 | 1 |
| Freeze: gap | 2.0, 1.3, 1.7, 1.4 | 1.03, 1.20, 0.87, 1.15 | 1.2 |
| Freeze: p99 | 3.8, 3.1, 5.0, 2.9 | 1.3, 1.4, 1.5, **2.01** | 2 |
| Cut: gap; p99 | 1.4, 1.5; 6.7, 6.6 | 1.09, 0.95; 1.7, 1.5 | 1.2; 2 |
| Java client, freeze: gap; p99 | 1.6, 1.6; 4.0, 2.1 | 0.95, 0.99; 1.1, 1.3 | 1.2; 2 |
| Java client, cut: gap; p99 | 1.5, 1.4; 2.2, 1.7 | **1.36, 1.26**; 1.7, 1.6 | 1.2; 2 |
| A zone, two nodes of six, frozen: gap; p99 | 1.2; 1.5 | 0.92; 1.2 | 1.2; 2 |
| That zone killed | 0.41; 0.67 | 0.25; 0.29 | 0.5; 1 |
| The latest window in all those | 2.3 | 1.5 | 2 |
| All killed: first ack after the start | 7.7, 6.8 | **6.3**, 5.5 | 6 |
| Then the backlog is gone | over 30 | **24, 23** | 20 |
| Others' p99 in the worst 10 s of a tenant's flood | 9.9, 8.1 | 0.41, 0.40 | as without: 0.1 to 0.3 |
| The same, if its events are refused for their time | over 12 | 0.77, 0.64 | |

| Thousands a second, flat out, by 10 s of age | 200 connections | 3,000 | Share |
| --- | --- | --- | --- |
| 0.4 | 378, 647, 803, 803 | 265, 563, 747, 745 | |
| Now | 518, 1,031, 1,321, 1,380 | 272, 894, 1,249, 1,294 | **53%, 87%**, 95%, 94% |

9,000 TLS connections at once held ingest under 200,000 a second for **15 s** under both builds. Over 45 s they got 773,000 a second, against 395,000.

## Each change

These are single runs on six cores of a VM whose other cores were overloaded.

| Cause | Change | Gain |
| --- | --- | --- |
| `load` waited 6 s on a frozen node. Gateways, `send` and the connectors follow the election, and needed nothing. | `SilentNodes` probes a node that owes an answer, and leaves it after 0.8 s if another answers. | A freeze's p99 from about 7 to 2.0. Other HTTP senders must do the same. |
| A cut node held its senders for half a second after the others had elected. | It gives up after 650 ms, not 1,000. | A cut's p99 from 2.1 to 1.7. |
| The node's limit holds the median answer at 200 ms, whoever causes the load. Taking turns cannot beat that. | `TenantShare` cuts the largest tenant until small ones are answered in 70 ms. | Others' p99 from 0.6 to 0.14, after a flood's first 3 s. The flood gets 250,000 a second, not 450,000. |
| After a kill, one survivor is saturated for 2 s: its worker replays, it screens identities, and new branches are compiled. By lot that could be the ledger's leader, while the other was half idle. | The follower whose node leads least stands first. | A kill's p99 from 1.1 and 1.5 to 0.53. |

That last rule first chose a node that had restarted and never led. It was cold, and a freeze's p99 was 5.5 s. Such a node now counts as leading two groups.

## The start

The compilers take a third of a node's first 18 s, and throughput takes off when they are done. [`starts`](small-nodes/starts) ran six variants side by side on the idle VM, three times.
The figures are millions of events in the 20 s after the start, and 9 would meet the target. Compare within a column of a block.

| Variant | | | | |
| --- | --- | --- | --- | --- |
| Before | 1.3 | 3.3 | 3.7 | |
| [Slow senders are sent to other nodes](small-nodes/dismiss-slow-senders.patch). All later rows have this too. | 1.0 | 3.4 | 4.2 | dropped |
| The compilers at nice 0. Later rows add one thing to this. | 2.0 | 3.8 | 5.6 | kept |
| Less counting in code that waits for the optimizing compiler | 2.3 | 5.8 | 5.5 | kept |
| At least 4 MiB under way, not 1 | 1.6 | 5.2 | 4.8 | dropped |
| An entry every 50 ms | 1.8 | 4.2 | 5.7 | dropped |
| | | | | |
| `-Xms768m` | 3.6 | 6.0 | 3.2 | dropped |
| That, and the serial collector | 3.4 | 5.4 | 3.5 | dropped |
| Less inlining | 3.6 | 5.5 | 3.1 | see below |
| The quick compiler later | 3.2 | 4.2 | 2.7 | dropped |
| Only the quick compiler, at nice 4 | 5.6 | 6.9 | 5.7 | dropped: it lasts for the JVM's life, and the backlog still took 22 to 29 s |

With different options on the nodes of one cluster, the smaller limits for inlining that were kept took the compilers' first 20 s from about 310 to 224 ms a second, at the same cost when warm. Compiling without speculation
cost an eighth more when warm, and was dropped. What is left of a start is flat: 2 s of wiring, 2 s of replay, over a second for the first request's classes, and 4 s of compilers.

## Traced, and not fixed

- **A cold crowd.** In its first 10 s, cold code reads 3,000 bodies and refuses most of them.
- **9,000 TLS connections.** Handshakes take a fifth of a cold core and the compilers over a quarter, so first requests wait until their senders connect again. Fifty handshakes a second raised the first 18 s
  from 30,000 to 100,000 events a second, but would keep an operator out too. `rush` had started its nodes without the options for one core. With them the stall was 9 s against 21 on the shared VM, which the idle one did not bear out.
- **Clocks that jump by 15 s.** Log time [runs on by uptime](log-time.md), so every event is early and is parked, and the room for those bounds the rate: 200,000 a second in the rig's `jump`.
  `confirm-time` ends that. Following the clocks unasked would break a promise. Freezing all processes for 15 s, with uptime going on, left no lasting harm.
- **A young cluster on six cores at 1M/s.** Cold nodes take 5.5 CPU-seconds for a million events and the generator 1.5, which is more than there is. It carried 520,000 and 830,000 in its first 20 s.
  The compilers at nice 0 with less counting gave 710,000 twice, and all the options for one core 790,000.

## A trap in measuring

On our shared VM, the first touch of a gigabyte took 1.4 to 5.5 s. Collections of 10 ms took 300 while a heap grew, and with `-XX:+AlwaysPreTouch` they did not.
The plan of faults was not run: it needs twelve whole cores, and the twenty that were shared had a load of 45 to 180.
