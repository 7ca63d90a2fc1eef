# Sick machines

## The problem

A leader that stood still for 200 ms of each second doubled the ack p99 of every sender, and one that lost 5% of its packets more than tripled it. Neither ever gave way, and `status` was clean.
The [gauge](leaders-follow-load.md) asked a leader whether half of its own verdicts took over 750 ms. A stutter touches a fifth of them, and a stopped process cannot time the calls that wait in its sockets.

## Options

| Option | Verdict |
| --- | --- |
| A lower limit in the leader's own gauge | Dropped on paper. It sees neither its own pauses nor its link, and a fixed limit fires on every node of a busy cluster. |
| Probes on a ring, 20 a second | Dropped on paper. They cost a calm cluster packets, and pass the disk by. |
| Callers time the calls that they make anyway, and each decides who is late | Built first. It found a stutter in 6 s, and **never found 5% of loss**. |
| **Callers report their long waits, and control counts the seconds** | Kept. |

Two kinds of call are timed: events to a leader, and entries to a follower. The second goes on when a node leads nothing. So control sees that a node is still sick, or well again, without handing it a log to try.

## The rule

A caller keeps each node's longest wait of each second, less its quickest answer, which is its distance. It reports the wait if that is 150 ms or more, and twice the median of the other nodes in the same second. So its own pauses, and a load that slows all, accuse nobody.
A report names at most three nodes for each kind of call, and a node with nothing to say sends none. Control's work is linear in the machines, and nothing in a calm cluster.

Control lays all callers' waits for a node on one timeline. A node is sick with long waits in six seconds of eight, from two witnesses. It stays so on four of thirty, and rests for a minute afterwards, or longer if it relapses.

| Guard | Against |
| --- | --- |
| A sick node's word does not count, and a lone witness must have waited in every second | A lossy node finds its healthy followers late. |
| Not while it starts, or while its own process uses 85% of its cores | Its load would make the next leader as late. |
| Senders' waits alone do not count against a new leader, or one with 1.5 times the mean intake | A heavy log would be passed from node to node. |
| If more are accused than may give way, only those 1.5 times worse count, for a minute | With half of twelve simulated nodes stuttering, a different two stood out in each round: 29 handovers in two minutes. With this, at most 4. |

A sick node's `/readyz` fails too. Among six nodes, a sixth of the requests would still come in through it, and a fifth of those meet a stall. That is 3%, which decides the p99.

A node that half of the others, or most clients, reach only by a [detour](detours.md) gives way by the same path. One cut link moves nothing, since its detour costs less than a handover.

## Measured

Six one-core nodes in network namespaces on one shared machine, at 60,000 events/s through a guarded ramp. The senders' balancer follows `/readyz`. Every total was exact. A calm p99 was 113 to 121 ms.

| Fault on one leader | Gave way after, s | Ack p99 before this change, ms | The slowest request of a typical second once it had given way, ms |
| --- | --- | --- | --- |
| Stops for 200 ms of each second | 5.9 | 253 | 143 |
| The same at 800,000 events/s | 7.0 | | |
| Loses 5% of its packets | 7.2; 7.7 | 430 | 118 |
| Loses 2% | 6.9 | | |
| Clients cannot reach it | 4.8 | | |

The 143 is no remnant of the stutter: in that run another node was left with three logs, and so took a slower beat.

## Noise

`SickMachinesTest` runs the real rule and balancer in simulated time. Its hosts steal 6 to 23% of the time in stalls of log-normal length, and every five minutes have a spell of 3 to 18 s with stalls three times as long.
Those figures are invented, and scaled so that the slowest of 60 leaders stalls for about 155 ms in a typical second. That is the gap between median and p99 on [60 real machines](where-the-time-goes.md), which had 23 handovers in ten minutes, faults included.

| Rule | Handovers in ten minutes among 60 |
| --- | --- |
| 120 ms in five seconds of seven, decided by each caller | 14 in one seed, and 11 or more in another |
| As built, 20 seeds | 4.7 on average: 0 to 20, with a median of 2.5 |

A spell that lasts for six seconds is a stutter, and nothing can tell them apart in time. The rule has not run on separate machines.

## Wrong guesses

- **Each caller sees loss in nearly every second.** I counted 40 calls a second. But the next call's packets make up for a lost one at once, and only a few end in the timeout of 200 ms: in about a third of the seconds. Only all callers together see it.
- **The same evidence should keep a node sick.** Once it leads nothing it has one or two callers, so a lossy node seemed well, and would have been given a log again.

## What a second pass of tests found

Most of these were on three nodes, or on cores that other work kept busy. The first tests had six, and quiet ones.

| Found | Cause | Change |
| --- | --- | --- |
| All of a sick or stopping node's groups went to one node | Successors were ranked by CPU wherever that was over 60%, and a few points decided. | By how much they lead, unless one would be saturated |
| A node that led every group was never found | Its senders had no other leader to compare it with. | A lone leader is held to the 150 ms alone. Two senders must still agree. |
| 5% of loss took 34 s among three nodes | Four connections seldom lose packets in six seconds of eight. | Up to four nodes, waits 250 ms apart count apart. A node's own waits count against it too, if nobody else waits for the same peer. |
| One client that could reach one node of six barred two others from leading | The reports came in different rounds, so the first two were under the limit. And the only client is "most clients". | Reports wait 2 s for each other, too many undo all, and the detours must carry a tenth of the node's events. |
| A healthy node behind a cut link was called sick | The node between stuttered, and the waits were charged to the far end. | Calls on a detour are not timed. |
| `/readyz` flapped when control's leader changed | The new one takes a moment to find the same. | A node keeps its verdict for 6 s. |

## A node that leads every group

It follows nobody, and if only Java clients send, no gateway calls it either. So nobody timed it.

| Option | Against |
| --- | --- |
| Java clients report their waits | Any ingest token could then move leaders. There is often only one client, which cannot tell its own pauses from the node's. |
| Time the heartbeats to control | Two a second meet a stall of 200 ms, for the 150 that count, in one second of ten. |
| The node notes its own pauses | It would miss lost packets, and needs a second kind of evidence in control. |
| **Its followers ping it every 40 ms, while its log takes events** | 50 small calls a second, in that one arrangement. Control's rules are as they were. |

`LoneLeaderTest` stutters such a node under a Java client's load, and waits for it to give way.

## Limits

- A stall of under 150 ms is left alone.
- Senders that keep their connections, with no balancer between, go on using a sick gateway.
