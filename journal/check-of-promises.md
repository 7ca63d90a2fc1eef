# A check of the promises

**Problem.** The hot path, identities, the ledger's rows, the log's files and the balancer had just been rewritten. An [earlier check](check-of-promises/four-core-machines.md)
had used roomy machines at 100,000 events/s. The [plan of faults](headroom/plan-of-faults.md), a healthy hour and Meterline in full had not been run since release 0.2.
A model that wrote none of the product listed the promises, recorded clients while separate machines failed, and checked the record.

**Result.** No event was lost or counted twice, and no read was wrong. The hour had no false election. **One-core machines miss the limits on delay**, and
[Meterline in full](#meterline-in-full) misses its limit on reads.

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

The machines are AMD EPYC VMs, joined by tunnels that take a fifth to a quarter of a one-core machine. A fixed loop took from 0.19 to 0.68 s on them. One-core machines lost 1 to 11% of their
time to their hosts, and up to 34% in their worst half-minute. The samples give each machine's figures, and every fault: [first pass](check-of-promises/samples/first.txt), [second pass](check-of-promises/samples/second.txt).

A gap is the time between fully answered HTTP requests that touch every log. **A fault is charged with all that follows until the next one**, handovers included.
"One lost machine" is a kill, freeze, cut, power loss or destruction. Its limits are a gap under 3 s, no window over 5 s late, and a vote within 30 s of a restart.

| Nine one-core nodes, 400,000/s | Release 0.2 | `8e6d6c4` | `59a96ea` |
| --- | --- | --- | --- |
| One lost machine: gaps under 3 s | 13 of 15 | 3 of 15 | 10 of 14 |
| The median and the worst gap, s | 1.7, 6.9 | 8.3, 27 | 2.2, 9.5 |
| No window over 5 s late | 11 of 15 | 3 of 15 | 5 of 14 |
| The median and the worst lateness, s | 3.5, 14 | 15, 179 | 9.8, 84 |
| Five restarts vote after, s | 14, 19, 85, 184, 278 | 11, 14, 45, 49, 49 | 7, 13, 13, 23, 25 |
| An empty disk votes after, s | 47 | 148 | 285 |
| Gap: a slow disk, a lossy link, s | 3.0, 2.8 | 5.4, 2.8 | 0.7, 3.8 |
| Gap: a new cluster gets its full load, s | 3.1 | 14 | 8.1 |
| Gap: all lose power, s; the aim is 15 | 39 | 97 | 121 |
| Handovers | 67 | 49 | 76 |

Release 0.2 ran beside `59a96ea`, to tell a regression from slow machines. It is partly a regression, though 0.2's `chaos` is lighter: it has no guarded ramps, backfills or defined meters, and those
make the workers read whole events. At `8e6d6c4` the cluster with ledger shards did worse than the one without. Neither build carried 1M events/s through the faults: they took 540,000 and 630,000 a second.

At Meterline's size, on six three-core machines at `8e6d6c4`, all seven faults had gaps of at most 2.0 s and windows at most 1.0 s late, and restarts voted in 11 to 17 s. But handovers
then halved the rate, and the Java client fell up to 50 s behind.

**The healthy hour**, at `8e6d6c4` and 1M events/s on nine one-core nodes, had no election but four handovers. All 3.68 billion events were exact. After the first minute the longest gap was 2.7 s.

## What the traces showed

| Miss | Cause | What followed |
| --- | --- | --- |
| Gaps of 14 and 24 s, long after an election of 1 s | A log was handed to a cold, saturated node, which was marked slow and passed it on: four times in 12 s. | [Fewer handovers, and time to warm up](leaders-follow-load.md) |
| Gaps of 9 and 15 s after a kill | Two logs had the same three nodes, and one of those also led the ledger at 100% CPU. | A replica of the ledger counts as two. |
| Meterline fell behind with CPU to spare | A new leader with 15 minutes of identities judged slowly until it had built its screen. | It screens the newest first, and slow reads leave the log's thread. |
| Windows 10 to 22 s late after a change of leader | Probably three or four cold workers that replay at once on one core. | Workers start more cheaply. Serving owners first was not built. |
| 121 s without acks after all lost power | Every group had a leader within 25 s, but saturated cores then lost them: 31 elections in all. | |
| An empty disk took minutes, and acks stalled meanwhile | Probably the copy of remembered identities, about 1 GB a log. | |

## Meterline in full

The default JSON load through HTTP, the default windows and lateness, and a guarded ramp over 20 minutes. The ledger's leader is destroyed after 19 minutes, and the ramp is rolled back after 21.

**Eight two-core machines carry about 1.05M events/s, not 2M.** Their tunnels take half of the CPU, and the slowest machine sets the pace. So the nodes were also confined to two cores
each of eight four-core machines, which leaves the tunnels the others, and gives each node 16 GiB.

| 16 confined cores, 2M events/s | `82f3e9b` | Limit |
| --- | --- | --- |
| Accepted, all exact | 3.12 billion | |
| Ack p99 of the median second, by 2 minutes | 164 to 255 ms | 250 ms |
| One tenant's read p99, likewise | **25 to 42 ms** | 20 ms |
| The loss: gap, latest window | 2.3 s, 0.9 s | 3 s, 5 s |

Neither figure grew as the run went on. But for a minute after the loss, ack p99 was 1 to 14 s: first for requests sent to the dead machine, and then through three handovers. So over the whole run it was **2.8 to 4.1 s**.

## Changed tests

Every change to an existing test in this round was read. Most add cases or follow a new API, and the tests of heirs, the anteroom and the checksum went with their code. Of the others:

- Three waits of the balancer's tests grew by 10 s, and two of its loads were lowered, because it now [moves leaders more slowly](leaders-follow-load.md#tests-that-changed).
- The ledger's snapshots fall at other times, since their schedule changed.
- One test of the identity store had doubled its load before it expected a stop. It was put back.

## Mistakes of the check, and its limits

- **`chaos` and the recorder assumed that no identity is forgotten.** In the first pass small nodes forgot them after about 13 minutes, as the manual allows, and both reported resends with a new time as counted twice.
  Both now allow that only once `status` admits it, and never within lateness. The three records of `chaos` then passed, though with lateness alone as the bound, since they lacked that field. The recorder's first pass could not be checked again.
- In the second pass the recorder ran out of time for 5 of 64 tenants in one cluster, because a destroyed machine's timeouts used it up. It now reads several at once.
- The gauges of `chaos` make the plan somewhat heavier from the second pass on.
- With these seeds no job that owned a window was broken. `chaos` on one machine does that.
- The old disk is skipped when the empty one has not been rebuilt in time, which was so in three of the five runs of this release's first two passes.
- A reboot is simulated by a new boot id. Faults from outside came up to 9 s from their planned times.
- The hour was run once, before most of the changes. Splits under faults, and restarts beside a dead node, were last checked on [four-core machines](check-of-promises/four-core-machines.md).
