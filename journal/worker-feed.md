# What a worker costs

**Problem.** Workers cost 0.6 CPU-s per million with one version and 1.7 in a guarded ramp, and on small senders 1.2 and 7.2. In
a profile of that ramp, half was the JIT of new JVMs, a third the job's threads, and the rest hand-offs and a watchdog that looked 20 times a second.

All figures are from 8-core AMD EPYC VMs on busy hosts, where equal runs differ by 10 to 20%. [`WorkerCost`](worker-feed/WorkerCost.java) feeds one real
worker in real time, as on one node of three, and gives it half of the buckets. Its figures are ns for each event **fed**, after 20 s. Pairs ran side by side.
`reads` looks at two fields of `data`, `named` adds to a meter by name, and `defined` is a defined meter with one dimension.

## Each change

| change | stock | `reads` | `named` | `defined` | stock, small senders |
| --- | --- | --- | --- | --- | --- |
| Hand entries over at a tick or at 512 KiB, not one by one | 127 → 96 | 202 → 169 | 494 → 395 | 660 → 651 | 773 → 318 |
| 2 MiB at once; choose, prefetch and merge by name in batches | 99 → 75 | 163 → 145 | 425 → 283 | 542 → 367 | 364 → 288 |

The second row's runs were not side by side, and its two changes were measured only together. Nothing comes of an entry before the next tick, so waiting
for it delays no result, except by the time to compute what has gathered. So a worker that is over 10% busy gets each entry at once; that limit is reasoned, not tuned.

**The cost was cache misses, not instructions.** Writing keys without maps and strings was expected to halve `defined`, and gained nothing that showed above
the noise. Half of its profile was two loads: a series' name, and its row. A worker wakes to cold caches, and each miss waited for the one before.

## A new JVM

A ramp starts three on each node: the shadow, the candidate's owner and the base's guard. Each takes 1.3 to 4 CPU-s more in its first 20 s than later. The compiler's log
showed one chain of calls compiled six times, once from each of its links.

| flags | first 20 s of `reads`, ms | of a job with a dimension | later, ns an event |
| --- | --- | --- | --- |
| none | 4,190 | 7,730 | 169 and 298 |
| C2 only after 20 times more calls | 3,840 | 6,460 | 178 and 283 |
| **that, and `InlineSmallCode=600`** | 3,600 | 5,790 | 160 and 319 |

Putting the worker's own jars first on its class path cut its start from about 450 to 270 ms of CPU, on a busy workstation.

No gain: C1 alone (as dear at first, and twice as dear later), no uncommon traps, less loop unrolling, and a young generation of 4 or 128 MB.
Biased locking for the job's `synchronized` calls, a cache of meter names as strings, and not prefetching unused cells also changed nothing.

**One process for a version's owner and shadow was not built.** It would save most of that start. But a shadow meets events that its owner never
sees, and one that fills the heap or exits would take the owner with it. The start is paid once for a ramp that runs for hours.
It was [built later](worker-tallies.md), and the flags changed with it.

## One log a node left a job one thread

Runs were the unit of parallelism, and a run is a log. By arithmetic, a job of 3 µs an event would then stall a million events a second on three nodes.
So a run cuts each block among more instances of the job while its thread is over 70% busy in the job, and among fewer under 25%. They take every nth event, since
cutting by bucket would leave a huge tenant on one thread. Each commits its own rows, which the ledger adds up, so the number can change at any entry.
A job of 15 µs an event then kept up in two runs that needed 2.7 cores between them, and cheap jobs cost the same as before.

That broke a test of the guard. A job that needs ten threads now got eight, fell behind only slowly, and passed its shadow windows before 15 s of saturation
had condemned it. It reached 50% and was rolled back. A plan now takes no step while the shadow is saturated.

## On a cluster

`bench --rate 500000`, workers' CPU-s per million, one run each. The nodes cost 4 to 5 in the later runs.

| | before | after |
| --- | --- | --- |
| No ramp, stock job, warm | | 0.08 |
| No ramp, a jar that reads two fields, warm | | 0.19 |
| Guarded ramp, shadow phase | 1.20 | 0.67 |
| Guarded ramp, two versions, from the first step | 1.69 over 20 s | 0.54 over 40 s |
| Small senders at 200,000/s, two versions | 7.2 over 20 s, profiled | 1.5 over 30 s |

The small senders' figure also gained from [columns](event-columns.md) and from fewer logs. The aim of 0.15 in a ramp is missed: three lanes each read the whole log, at 60 to 170 ns an event.

At a million events a second on eight cores, a closing tick was applied about 60 ms after its second, the owners' commits were made 20 ms later, and
the ledger had answered after 90 to 290 ms in all. A flush took up to 375 ms once the nodes were warm.

**Not built.** Copying entries costs each lane about 10 ns an event in the worker, and a little more in the node. Ids are half of those bytes, but any job may ask for one, and a stuck event is named by it.
