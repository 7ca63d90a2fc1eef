# A check of the promises

**Problem.** The hot path, identities, the ledger's rows, the log's files and the balancer had just been rewritten. An [earlier check](check-of-promises/four-core-machines.md)
had used roomy machines at 100,000 events/s. The [plan of faults](headroom/plan-of-faults.md), a healthy hour and Meterline in full had not been run since release 0.2.
A model that wrote none of the product listed the promises, recorded clients while separate machines failed, and checked the record.

**Result.** Of 25 billion events in three passes, none was lost or counted twice, and no read was wrong. One run on one machine [left a group without a leader](#on-one-machine), which is fixed.

| Target, at `0548685` | Result |
| --- | --- |
| The plan of faults at Meterline's size | Gaps, windows and restarts are within the limits. The Java client fell up to 17 s behind. |
| The plan on one-core machines | **Missed widely, and worse than release 0.2** but for restarts |
| No false election in a healthy hour | Met at `8e6d6c4`, and for 28 minutes at `0548685` |
| Meterline in full on 16 cores | **Missed.** 2M/s is carried only with the tunnels on other cores, and reads are too slow. |

Three changes came after the last pass: two for [votes after a missed move](stranger-votes.md), and one that puts off handovers during a patch.
So `f6a5b08` had a [short run](check-of-promises/samples/short.txt) on five two-core nodes at 400,000/s: three kills, a freeze, a cut, and a destroyed machine whose replicas were rebuilt. All three checkers found it exact, gaps were 0.3 to 2.9 s,
and restarts voted in 6 to 15 s. Its cold start missed: four elections with no fault, a gap of 6.2 s, and windows up to 15 s late until after the first kill.

## What was checked, and by what

`load`, `chaos --url --commands all` and a [recorder](check-of-promises/recorder.py) that shares no code with the project ran side by side. The clusters, rates and seeds are the plan's, and
its load is `bare` through the Java client. `chaos` needs short windows, so it did not run beside Meterline, nor in the hour.

| Promise | Checked by |
| --- | --- |
| An accepted event counts exactly once, and a refused one adds nothing | all three |
| A final reply holds exactly the events before `as_of`, as their owners compute them | `load`, `chaos` |
| So do `max`, `min`, `latest` and `distinct`, by dimension, and over a span a distinct value counts once | `chaos`, from the second pass on |
| Amendments stay within lateness; versions never go back; a sealed reply never changes | `load`, `chaos` |
| A window's owners never change | `load`, `chaos` |
| Commands hold, the feed agrees on all nodes, log time follows no jump, and all recovers | `chaos` |
| A guarded wrong candidate never seals a wrong row | `chaos` |
| A backfill is adjusted once in each size and is in no total, also when sent twice at once | recorder, `chaos` |
| `too_late` is certain: such an event is in no total, and a counted one never gets it | recorder, `chaos` |
| A resend is a duplicate for as long as `status` says that identities are remembered | recorder, `chaos` |

The check of meters is new. Three mistakes were put into the nodes to try it, each in a run of 40 s. It caught the wrong tie-break of `latest` in 209 rows, amounts compared
without their scales in 263, and times cut to milliseconds in 12.

To repeat a run: [`found`](check-of-promises/found) makes a cluster's folder, [`timetable.py`](check-of-promises/timetable.py) runs each node and its faults, [`drive`](check-of-promises/drive) runs the clients, and
[`verdict.py`](check-of-promises/verdict.py) prints the samples. Power loss, cuts, slow links and disks, and the loss of a machine come from outside.

## Delays

The machines are AMD EPYC VMs, joined by tunnels that take a fifth to a quarter of a one-core machine. A fixed loop took from 0.19 to 0.68 s on them. One-core machines lost 1 to 15% of their
time to their hosts, and up to 44% in their worst half-minute. The samples give each machine's figures, and every fault: [first](check-of-promises/samples/first.txt),
[second](check-of-promises/samples/second.txt) and [last pass](check-of-promises/samples/last.txt). Each cluster ran once in a pass, on fresh machines.

A gap is the time between HTTP requests that touch every log and are fully answered within 3 s. So a long one may also be a long queue. **A fault is charged with all that follows until the next one**,
handovers and an earlier fault's backlog included. "One lost machine" is a kill, freeze, cut, power loss or destruction. Its limits are a gap under 3 s, no window over 5 s late, and a vote within 30 s of a restart.

| Nine one-core nodes, 400,000/s | Release 0.2 | `8e6d6c4` | `59a96ea` | **`0548685`** | **The same, with shards** |
| --- | --- | --- | --- | --- | --- |
| One lost machine: gaps under 3 s | 13 of 15 | 3 of 15 | 10 of 14 | 7 of 14 | 5 of 14 |
| The median and the worst gap, s | 1.7, 6.9 | 8.3, 27 | 2.2, 9.5 | 3.0, 189 | 3.2, 221 |
| No window over 5 s late | 11 of 15 | 3 of 15 | 5 of 14 | 1 of 14 | 5 of 14 |
| The median and the worst lateness, s | 3.5, 14 | 15, 179 | 9.8, 84 | 100, 491 | 6.3, 116 |
| Restarts vote after, s; the aim is 10 | 14, 19, 85, 184, 278 | 11, 14, 45, 49, 49 | 7, 13, 13, 23, 25 | 11, 19, 23, 30 | 15, 15, 16, 32 |
| An empty disk votes after, s | 47 | 148 | 285 | 111 | 102 |
| Gap: a slow disk, a lossy link, s | 3.0, 2.8 | 5.4, 2.8 | 0.7, 3.8 | 59, 3.6 | 1.5, 4.3 |
| Gap: a new cluster gets its full load, s | 3.1 | 14 | 8.1 | 8.6 | 5.7 |
| Gap: all lose power, s; the aim is 15 | 39 | 97 | 121 | 301 | 333 |
| The Java client's longest time with no ack, s | 29 | 21 | 40 | 126 | 36 |
| Handovers | 67 | 49 | 76 | 56 | 28 |

These clusters have little to spare, so one bad minute leaves a backlog that spoils the next faults. The columns therefore differ by chance too, and the last pass is not shown to be worse than the second.
But release 0.2, which ran beside `59a96ea`, kept up throughout. Its `chaos` is lighter: it has no guarded ramps, backfills or defined meters, which make the workers read whole events.
How much of the difference that explains was not measured. No build carried 1M events/s through the faults: they took 540,000 to 630,000 a second.

| Meterline's size, on six three-core machines | `8e6d6c4` | **`0548685`** | Limit, and aim |
| --- | --- | --- | --- |
| Gap: four kills, s | 0.8 to 1.9 | 0.9 to 1.4 | 3, **0.5** |
| Gap: three freezes, s | 1.7 to 2.0 | 1.4 to 1.6 | 3, **1.5** |
| The latest window, s | 1.0 | 1.0 | 5 |
| Restarts vote after, s | 11 to 17 | 7 to 9 | 30, 10 |
| The Java client's longest wait, s | 50 | 17 | |

**The healthy hour**, at `8e6d6c4` and 1M events/s on nine one-core nodes, had no election but four handovers, and after the first minute no gap over 2.7 s.
At `0548685`, 28 minutes had no election, 34 handovers and no gap over 1.5 s. So those nodes do carry 1M/s, with neither faults nor ramps.

## What the traces showed

| Miss | Cause | What followed |
| --- | --- | --- |
| Gaps of 14 and 24 s, long after an election of 1 s | A log was handed to a cold, saturated node, which was marked slow and passed it on: four times in 12 s. | [Fewer handovers, and time to warm up](leaders-follow-load.md) |
| Gaps of 9 and 15 s after a kill | Two logs had the same three nodes, and one of those also led the ledger at 100% CPU. | A replica of the ledger counts as two. |
| Meterline fell behind with CPU to spare | A new leader with 15 minutes of identities judged slowly until it had built its screen. | It screens the newest first, and slow reads leave the log's thread. |
| Windows 10 to 22 s late after a change of leader | Probably three or four cold workers that replay at once on one core. | Workers start more cheaply. Serving owners first was not built. |
| 121 s without acks after all lost power | Every group had a leader within 25 s, but saturated cores then lost them: 31 elections in all. | A longer timer after a cold start. The last pass had 17 and 19, for 11 and 14 groups. |
| An empty disk took minutes, and acks stalled meanwhile | Probably the copy of remembered identities, about 1 GB a log. | It took 102 and 111 s in the last pass. |

These are from the last pass, and are still open.

- **After all lose power, a backlog keeps the leaders' queues over 3 s long for minutes.** With shards, every replica voted within 24 s and the Java client went on, but HTTP requests kept timing out.
  Without shards, an old disk was still being rebuilt, so destroying a machine left one log with a single voter for over a minute.
- **A slow disk cost 59 s.** The balancer had given that node four logs. It handed them over at once, two of them to one node, which was then saturated.
- **No window turned final for 300 s, and later for 480 s,** in that same cluster, while acks mostly went on. No owner was stuck. The first spell ended just after a saturated leader gave up a log, so its
  workers were probably starved. That was not traced.
- **A follower filled its disk and could not start again**, at 1M/s. Windows were 240 s late, so logs could not be trimmed, and only leaders refuse events. It ran again once the plan had emptied its disk.
- **A new leader of a log with 15 minutes of identities is still slow at first.** That is the likely cause of the waits of 8 to 17 s at Meterline's size.

## On one machine

`chaos` ran 13 times on builds from `b24b1bf` on, for about 5 minutes each, with seeds 1 to 11. Two runs had only faults of disks, moves, cuts and kills, and the others had every fault. Twelve kept every promise.

Seed 7 at `8269e5e` did not: **the ledger had no leader for 12 minutes, with every node up.** No total was wrong. A member that had missed a move would not vote for the newcomer, as
[its own entry](stranger-votes.md) tells. A copy of that cluster stayed stuck on the old build, and elected a leader at once on both versions of the fix. Seed 7 then passed on each, though real processes do not replay exactly.

## Meterline in full

The default JSON load through HTTP, the default windows and lateness, and a guarded ramp over 20 minutes. The ledger's leader is destroyed after 19 minutes, and the ramp is rolled back after 21.

**Eight two-core machines carry about 1.05M events/s, not 2M.** Their tunnels take half of the CPU, and the slowest machine sets the pace. So the nodes were also confined to two cores
each of eight four-core machines, which leaves the tunnels the others, and gives each node 16 GiB.

| | Confined, `82f3e9b` | **Confined, `0548685`** | **Two-core machines, `0548685`** | Limit |
| --- | --- | --- | --- | --- |
| Events/s, for 26 minutes | 2M | 2M | 800,000 | 2M |
| Accepted, all exact | 3.12 billion | 3.12 billion | 1.25 billion | |
| Ack p99 of the median second, by 2 minutes, ms | 164 to 255 | 147 to 202 | 116 to 147 | 250 |
| Ack p99 of the whole run, s | **2.8 to 4.1** | **1.4 to 2.8** | **4.1 to 4.9** | 0.25 |
| One tenant's read p99 of the median second, ms | **25 to 42** | **22 to 40** | **17 to 31** | 20 |
| The same of the whole run, ms | **74 to 94** | **61 to 75** | **61 to 65** | 20 |
| The loss: gap and latest window, s | 2.3, 0.9 | 1.4, 0.4 | 2.0, 0.7 | 3, 5 |

The whole run's figures are those of each machine that sent. They are set by the first seconds on a cold cluster, by requests that were sent to the dead machine, and by handovers. Acks no longer slow down as a run goes on,
and reads do so only somewhat after the loss. A second has only 5 to 10 timed reads, so its p99 is its slowest. No disk fell below 4 GiB free while the lost replicas were rebuilt. The rate of 1.05M/s was measured at `59a96ea`.

## Changed tests

Every change to an existing test in this round was read. Most add cases or follow a new API, and the tests of heirs, the anteroom and the checksum went with their code. Of the others:

- Three waits of the balancer's tests grew by 10 s, and two of its loads were lowered, because it now [moves leaders more slowly](leaders-follow-load.md#tests-that-changed).
- The ledger's snapshots fall at other times, since their schedule changed.
- One test of the identity store had doubled its load before it expected a stop. It was put back.

## Mistakes of the check, and its limits

- **`chaos` and the recorder assumed that no identity is forgotten.** In the first pass small nodes forgot them after about 13 minutes, as the manual allows, and both reported resends with a new time as counted twice.
  Both now allow that only once `status` admits it, and never within lateness. Another model checked the change to `chaos`, and closed a gap for early events. The three records of `chaos` then passed, though with lateness alone as the bound, since they lacked that field. The recorder's first pass could not be checked again.
- In the second pass the recorder ran out of time for 5 of 64 tenants in one cluster, because a destroyed machine's timeouts used it up. It now reads several at once.
- The gauges of `chaos` make the plan somewhat heavier from the second pass on.
- With these seeds no job that owned a window was broken. `chaos` on one machine does that.
- The old disk is skipped when the empty one has not been rebuilt in time, which was so in four of this release's eight runs.
- **In the last pass, the power loss of second 685 came at 772, and that of 780 was left out**, since they were scheduled too late. At 1M/s one came at 806, beside the node with the full disk, and stopped a log for 230 s.
  Other faults from outside came up to 9 s from their planned times. A reboot is simulated by a new boot id.
- Splits under faults, and restarts beside a dead node, were last checked on [four-core machines](check-of-promises/four-core-machines.md).
