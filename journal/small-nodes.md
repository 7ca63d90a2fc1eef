# Faults and overload on one-core nodes

## The problem

On three one-core nodes of release 0.4, a cut held senders for 6 to 10 s, and one tenant's flood held everyone's acks for 25 s and more. Nodes that were short of CPU
held needless elections, and one node often won most groups. Three mechanisms shed load, and none knew a tenant or how fast its node was.

## How it was measured

[`rig.py`](small-nodes/rig.py) pins three nodes to a core each, starts a guarded ramp, and sends 300,000 of Meterline's events a second with 0.4's `load` to either build.
[`all`](small-nodes/all) runs five such clusters side by side. Windows are 5 and 10 s, and faults come when the nodes are 16 to 50 s old. Every load that ran to its end was exact.

The figures are from a 32-core AMD EPYC VM that ran nothing else, one for each run. Some were taken before the last three changes, which are marked \* below. On our shared VM, nodes at times ran ten times
slower for half a minute, under both builds. There a freeze once stopped the new build's acks for 7 s. So most changes have no figure of their own.

| Seconds | 0.4 | Now | Target |
| --- | --- | --- | --- |
| Kill: gap in acks | 0.25, 0.62 | 0.30, 0.41 | 0.5 |
| Kill: ack p99 in the worst 10 s | 0.5, 1.1 | **1.7, 1.6** | 1 |
| Freeze: gap | 1.9, 1.5, 1.7 | 1.0, 1.0, **1.4**, 0.8, 0.9 | 1.2 |
| Freeze: p99 | 7.9, 7.6, 7.6 | **6.8 to 7.4** | 2 |
| Cut: gap | 1.6, 1.7, 1.2 | **1.21, 1.23, 1.3, 1.4, 1.6** | 1.2 |
| Cut: p99 | 6.5, 7.5, 6.5 | 1.9, **2.5, 2.1**, 1.9, **2.3** | 2 |
| The latest window in those | 1.9 | 1.0 | 2 |
| All killed for 10 s: first ack after the start | 9.8, 9.8, 8.8 | **9.2, 8.9, 6.6** | 6 |
| Then the backlog is gone | over 30 | **over 30** | 20 |
| Others' p99 after 20 s of one tenant's flood, in requests of 1,000 | 29, 25 | 0.74, 0.69 | as without: 0.2 |
| After 10 s of one in requests of 5, on 3,000 connections | 4.7 | 0.76 | |
| After 10 s of one of events that are refused for their time | 16 | **3.2** | |

| Thousands of events a second, flat out, by 10 s of age | 200 connections | 3,000 connections |
| --- | --- | --- |
| 0.4 | 175, 366, 351, 558, 539 | 62, 379, 545, 627, 567 |
| | 166, 359, 404, 461, 429 | 96, 509, 577, 731, 547 |
| Now, with other work on the event's path | 347, 766, 899, 1,111, 685 | 145, 557, 795, 899, 760 |
| | 285, 511, 678, 973, 825 | 99, 370, 537, 926, 710 |

`load` has one request out on each connection, so the crowd stands in for twice the peak. From 30 s of age it got 92% and 91% of the peak. In the first 30 s it got 74% and 68% of what
200 connections did. No window was over 0.6 s late, against 4.4 s.

Four more runs had a starved host, on which the cluster never carried its load. There a kill's gap was 0.4 to 0.7 s, and acks came 11 and 16 s after a start of all, against 16 s. With the Java client, a freeze
gave a gap of 1.4 s and a p99 of 3.6 s, and a cut 2.0 and 3.3 s. Release 0.4 had 1.5, 2.1, 1.4 and 1.6 s on the calm host. The client's flood has no calm run either.

## Admission

| Option | |
| --- | --- |
| Answer 429 at once | `Retry-After` is at least a second, so every failover would cost that. |
| Wait before the body is read | The tenant is unknown, and a slow upload holds its turn. Unread bodies [fill the kernel](bugs/K17-connection-rush.md). Not built. |
| **Wait after the body is read, and before it is decoded** | Built: `Turnstile`. |
| Refuse single events of a mixed request | It needs the decoding, and many senders resend the whole request. Not built, so a flood inside mixed requests still delays its neighbours in them. |

A limit on the bytes under way shrinks while most answers take over 200 ms and work queues for the CPU, or while an owner's worker lags on saturated cores. With CPU to spare it bears a second, since far regions and slow
disks need more under way. Requests wait in lines by the set of their first six tenants. Mixed requests seldom share a line, so they pass a flood.

- **Waiting bodies on the heap** gave the collector 15 to 30% of a core. They now wait in pooled direct buffers.
- **A node's own CPU was too little to go by.** A flood saturates one leader. The other gateways saw no shortage, and others' p99 was 0.8 to 1.7 s. A leader's answers now say that it is strained.
- **A log without a leader** made the limit shrink for the healthy ones, which the test on a fake clock showed. With CPU to spare, one prompt answer now prevents that.
- **Reading bodies to refuse them** took a quarter of a core with senders asked back 5 ms apart. They are now spaced by their bytes.
- \* After a start of all, every sender sat on the node that opened first, and the others were a third busy. A 429 now closes up to 25 connections a second. In the next run all three were busy.

It gains nothing at a first start under full load: the first 10 s had a p99 of 1.6 to 4.9 s under both builds.

## Patience

Five silent ticks were too many on calm nodes and too few on starved ones. A follower now waits 550 ms, plus the longest usual gap between its leader's calls, plus three times the worst stall of the last 10 to 20 s.
It counts only time in which it ran and heard some other node. That replaces the rules for cold starts and storms of elections. Under overload, no run of the new build had a second term.

The price is a slower failover just after a stall, up to 4 s. A leader cannot tell a stall from a cut, so it steps down after 4 s and not 1.5 s. Its gateway gives events up after about a second,
which is the cut's gain in p99.

## Assigned leaders

The others wait 1.5 s for a group's assigned leader to start. One that wins by a longer log while it still loads passes the group on. In 0.4, one node led two of the three logs at the first fault in 5 of 9 runs, and now in 3 of 23.
\* The first try was undone by the rule that a loading leader hands over to a follower that is ready: the quickest node got all three logs. An assigned leader now has 5 s.

## What was still missed, and why

[A second round](cold-and-flooded.md) took these up.

- **A freeze's p99** is the sender's timeout. A third of `load`'s connections wait 6 s on the frozen node, and they hold 3% of ten seconds' events. No other node can answer them.
- **A cut's gap** was always measured 16 to 20 s after a start or a freeze, whose stalls may still have counted. That was not traced.
- **A kill's p99** is worse than in 0.4. Once it came after the node's return, and once before. That was not traced either.
- **A start** is CPU from end to end, and flat: the compilers 22%, wiring 18%, replay 14%, the ledger's snapshot 6%, identities 5%. Then the code is cold for 5 s more, while the backlog grows to 20 s of events.

| Tried for the start, side by side, once each | First ack, s | Thousands a second in the next three spans |
| --- | --- | --- |
| 0.4 | 8.8 | 115, 416, 584 |
| Now | 6.6 | 136, 624, 853 |
| `-Xms768m` | 5.8 | 186, 600, 822 |
| No profiling while the optimizing compiler has a queue | 6.7 | 118, 642, 864 |
| The serial collector | 7.0 | 232, 678, 632 |

None was kept on one run. On the starved host, the larger first heap gained 0.7 s again, the quick compiler alone none, and doing without huge pages lost 3 s.

- **9,000 TLS connections** now get 497,000 events a second over 45 s, against 237,000, but the first 21 s still carried next to nothing. A 429 comes before the body, and \* first bodies are read eight a turn.
  On the shared VM that took the first half minute from 500 to 38,000 a second, though its senders also had more cores. The handshakes remain: most senders time out once, and connect again.

## Tests

`TurnstileTest`, `PressureGaugeTest`, `WaitingRequestsTest`, `LeaderSilenceTest`, and three cases of `LoadingTest`. Those that were expected to fail in `StallTest`, `CrowdedNodeTest` and `RefusedBodiesTest` are now ordinary.
