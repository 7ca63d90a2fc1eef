# Leaders follow load

## The problem

[On 48 machines](growth-measured.md) each held 40 to 50% less than on 12, while overloaded clusters were only 55 to 63% busy. Nearly every request waits for every log, so the worst
leader sets the pace. [The balancer](busy-cores.md) counted groups, and acted on load only once most verdicts took over 750 ms. Reading it and its traces showed four faults.

- **The worst machine could look like the best.** The JVM's reading of the CPU divides by all ticks and leaves steal out of the busy ones. It also ignores affinity.
- **Counts got stuck.** A log has two followers. With a log for each node, a node that leads two often has no follower that leads none.
- **Cold leaders passed a log on.** Each was marked slow after 3 s. On saturated one-core VMs one log moved four times in 12 s, and acks stopped for 14 s.
- **A node's workers had never computed** when it got its first log.

## What a node's work is

Threads' CPU on six one-core nodes at 200,000 events/s, less the compilers: 28% on a node that led no log and held two, and 31 to 37% on those that led one and held three. From such readings I took
rough weights: leading an average log is 1, holding one 0.4, and serving a node's share of HTTP 1.8. So giving up its leader frees a quarter of a node, and giving up everything about half.

## Options

| Option | Result |
| --- | --- |
| Two logs for each node | Not built. It [cost 15 to 30% more CPU](few-logs.md#the-choice), always, and the slow machine would still have to give both away. |
| Measure each machine's speed with a loop | Not built. It misses neighbours, steal and costly jobs, all of which change. |
| Foretell a taker's CPU from its own reading and the weights | **Kept.** The weights only scale a measured figure, so rough ones do. Logs are weighed by the bytes that they are sent. |
| Chains: one node takes a log and passes on another | **Kept.** Of 960 simulated nodes, 926 lead exactly one log within a minute. |
| A machine that stays over 75% gives up replicas | **Kept.** See the second pair of runs. |
| A dry run for a follower's workers | **Kept.** See below. |
| Heirs | **Removed.** See below. |
| Fewer HTTP requests for a slow machine | Not built. A load balancer or the sender chooses the node. |

## With one slow machine

[`uneven.py`](leaders-follow-load/uneven.py) pins six nodes to a core each of a shared Zen 5 VM, and takes 60% of one's core, in turns of 12 ms. The load is Meterline's JSON through HTTP.
A cell is the worst ack p99 of any 10 s, in ms. The limit is 250. One run each, one after another, and other programs used these cores too.

| Thousands of events/s | 400 | 500 | 600 | 700 | 800 | 900 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Slowed after a minute; [moves only for late verdicts](leaders-follow-load/slowed-without.txt) | 2,234 | 223 | 1,494 | 663 | 897 | 493 | 1,396 |
| The same, [as built](leaders-follow-load/slowed-with-relief.txt) | 222 | 152 | 173 | 322 | 228 | 376 | 464 |
| Slow from the start; [the old balancer](leaders-follow-load/slow-from-start-before.txt) | 556 | 419 | 404 | 698 | 527 | | |
| The same, [the first version of the new](leaders-follow-load/slow-from-start-after.txt) | 237 | 211 | 510 | 243 | 456 | | |

In the first pair, 9 of 36 intervals were within the limit without relief, and 32 with it. So the first held no rate reliably, and the second 600,000 to 800,000. One handover did most of that: 400,000/s ran for three
minutes with a median of 139 ms, against 437. The slow node had stayed 84 to 99% busy, and was never late enough for the old rule.

In the second pair the slow node soon led nothing under both balancers, so the difference is the replicas that it gave up. Its own HTTP requests had been waiting behind them.

## The first version was too eager

It relieved a node that was 10 points above the mean for 8 s. That was right on one machine with one bad core, and wrong on real ones.

| Seen | Change |
| --- | --- |
| On 48 VMs, 20 handovers in 150 s, 5 of them reversals. Ack p99 was 660 to 1,640 ms in an interval with one, and 270 to 410 without. Nothing was gained. | The excess must be 20 points, for 30 s. The taker must not stand out afterwards. Moves that can wait go in rounds, since ten handovers in one second stop senders once. |
| On nine overloaded one-core VMs, nodes that waited for others looked idle. Four replicas moved at once, a freeze met them, and acks stopped for 17.6 s. | A taker is judged by its last 20 s too. Replicas are shed one at a time for each 16 nodes, and only after 30 s in which the cluster as a whole was well. |
| With 15 minutes of identities at 2M events/s, a log was slow for 15 to 20 s under any new leader, and was passed on three times after one failover. | A node that has gained a log, also by election, gives none for 30 s. |
| In a test, a new cluster evened out its leaders in the middle of a patch. The taker had no old build, so its log's windows waited for the new one's replay. | Nothing that can wait is handed over during a patch. |
| A node shed a replica while its JVM was cold, and got one back 41 s later. | It takes none for ten minutes. |

Among 48 simulated machines whose speeds wander by a quarter, ten minutes had 142 handovers with the first rules, and 6 after the first change. I did not measure these rules on separate machines.

## Warm workers

A node that leads nothing now feeds each owner's worker one of its logs for 10 s, and drops the commits. Two four-node clusters ran side by side at 300,000 events/s, with a kill every 65 s.
These are eight handovers each, nearly all to a node that had not led since its start:

| | Workers' CPU in the next 4 s | Worst ack p99 of 5 s | The latest window |
| --- | --- | --- | --- |
| [Without](leaders-follow-load/kills-without.txt) | 464 to 684 ms | 494 to 1,098 ms | 2.4 s, once |
| [With](leaders-follow-load/kills-with-heirs-and-dry-run.txt) | 47 to 69 ms | 429 to 970 ms | 0.2 s |

The gain in CPU is clear, and that in acks is within the noise. What is left is the node's own cold code: the thread that judges took two to three times its later CPU in the first second. A handover between nodes that
had both led cost 260 to 430 ms in an earlier run.

## Heirs

Control used to name the follower with the least CPU to stand first in each election, with [no measured gain](headroom.md#heirs). In those same two runs, the worst ack p99 after a kill was 456 to 3,187 ms with heirs, and 287 to
420 without. That is no fair contest, since the clusters drifted into different layouts, and with heirs the victims often led two logs. But it shows no gain, for the third time, and the traces show why. In three kills of three
of an earlier run with heirs, the slowed node won a log all the same. With a log for each node, the follower with spare CPU is often cold, or the slow machine that has just been relieved. They are gone.

## Control's own cost

| CPU | Before | After |
| --- | --- | --- |
| Idle, three nodes, ten minutes after their start: control's leader, pollers, disk thread, and the thread that watches disk and CPU | 0.015 core | 0.012 |
| All threads of those nodes; most of that gain is not control's | 0.17 | 0.13 |
| 960 simulated nodes, one core: ticks and balancing | | 15 to 30 ms a second, and at most 89 in any |
| Decoding their heartbeats of 1 KB | | 8 ms a second |
| Sent for one change of the roster | 18 KB to each node, ahead of its tick | only the change |

So a node costs control's leader about 35 µs a second, without sockets. Fewer wake-ups gained little when idle, and I left the rest: the network thread and the compilers each take more than all of control.

## Tests that changed

A node now takes a leader every 10 s, where it was 3. So three waits in `MembershipTest` and `StrainTest` grew by one such step, from 30, 50 and 60 s. Control's leader no longer counts as a log in a small cluster.
A node that is 90% busy while it leads nothing used to get its share in the end, and now must get none. So the tests of a busy taker use 80%, and that of a restarted one 40% for 68%.
All that was [put back later](bugs/loosened-balancer-tests.md).

## Wrong guesses

- **A busy loop makes a core slow.** Beside two of them a node that led nothing still served 500,000 events/s within the limit, since the kernel prefers threads that sleep. It took a real-time loop to act like steal.
- **Leading is most of a node's work.** It is a quarter. With HTTP, a machine that is too slow for its share of requests limits the cluster whatever control does.
- **A better placement is worth a handover.** Each one stops every sender for a moment, so in a large cluster the cost grows with the size and the gain does not.

## Limits

- First leaders are uneven. A cluster that is loaded at once pays for evening them out, and one that idles for half a minute does not.
- A tenant with 9% of the events still doubles four of 48 logs. Control can only put those on fast machines.
