# What real traffic costs now

## The problem

Release 0.2 was cheap only for [a load that no user sends](few-logs.md). The goal was to make Meterline's load six times cheaper, through
[few logs](few-logs.md), [columns](event-columns.md), [one loop](one-loop.md), [the worker's feed](worker-feed.md), [volumes](identity-volumes.md) and
[the row store](row-store.md). Those entries have each change's own gain. This one has the sum: **three times cheaper, so the goal is missed.**

"Old" is release 0.2 (`563aaad`) with the new `bench` on top: `555a9bc` and `db0037b`, cherry-picked. "New" is `2e6d0ad`. Every run had `--windows 10s,20s --seconds 20` unless it says otherwise, and every run that
ended was exact. Cost is CPU-seconds for a million events with two versions live. Times are in ms and span the whole run after its warm-up. "Final" is the p99 of about a dozen
windows, and so their worst. Rows are in the order run.

## Meterline's load

A 32-core Zen 3 VM that ran nothing else. "Waited" is how long its CPUs waited for the host's.

| Build | Cost | Of it, workers | One version | Ack p50/p99 | Final | Read p99 | Disk, bytes | Idle cores | Threads | Nodes' memory, MiB | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 11.62 | 2.57 | 10.49 | 232/6,345 | 245 | 100 | 469 | 1.16 | 1,252 | 16,218 | 146 |
| new | 3.87 | 0.42 | 3.78 | 63/111 | 256 | 25 | 194 | 0.43 | 144 | 7,075 | 1 |
| old | 11.65 | 2.59 | 9.64 | 158/1,164 | 218 | 49 | 476 | 1.19 | 1,231 | 15,826 | 6 |
| new | 3.98 | 0.43 | 3.42 | 62/109 | 229 | 32 | 194 | 0.41 | 148 | 8,260 | 1 |
| old | 12.40 | 2.80 | 11.75 | 176/2,673 | 238 | 86 | 472 | 1.17 | 1,236 | 16,768 | 140 |
| new | 3.37 | 0.36 | 3.23 | 58/103 | 242 | 20 | 195 | 0.31 | 144 | 8,013 | 2 |

The old build's one run with little waiting cost as much as the other two, so the ratio does not come from the waiting. Its ack times partly may.

## Other loads

8-core Zen 5 VMs, which the generator shares, and whose hosts were busy at times. "Stolen" is the share of CPU that the host took while the cost was measured.
The old build could not keep up with the first three loads there. With the jar job, its guarded ramp often took no step and the run ended with no figures, so those loads were also
run with `--job stock` on both sides. A letter names a machine.

| Load, machine | Build | Cost | Events/s | Ack p50/p99 | Final | Read p99 | Stolen, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--load small-senders`, A | old | 130.4 | 51,800 | 42,435/71,172 | 10,240 | 1,410 | 3 |
| | new | 22.75 | 156,200 | 15,221/27,378 | 1,592 | 468 | 37 |
| | old | no step | | | | | |
| | new | 19.10 | 191,100 | 24,920/26,886 | 1,106 | 366 | 27 |
| | old | 109.6 | 62,800 | 63,701/89,784 | 11,084 | 1,860 | 3 |
| | new | 17.88 | 196,900 | 73/9,429 | 1,134 | 169 | 3 |
| The same with `--job stock`, D | old | 84.86 | 69,000 | 45,908/78,709 | 6,509 | 1,605 | 14 |
| | new | 17.22 | 199,200 | 591/12,689 | 765 | 357 | 21 |
| The same, E | old | 39.69 | 165,000 | 38,306/44,073 | 2,595 | 974 | 0 |
| | new | 14.81 | 198,700 | 52/123 | 1,063 | 97 | 3 |
| The same, F | old | 48.04 | 135,200 | 43,549/52,494 | 3,224 | 1,139 | 0 |
| | new | 14.55 | 198,200 | 56/3,174 | 573 | 164 | 0 |
| `--load huge-tenant --seconds 60`, B | old | 24.21 | 262,700 | 2,046/14,180 | 1,525 | 545 | 0 |
| | new | 7.81 | 237,700 | 51/204 | 590 | 24 | 2 |
| | old | no step | | | | | |
| | new | 6.67 | 237,600 | 50/340 | 546 | 24 | 0 |
| | old | 25.45 | 240,000 | 1,042/8,856 | 1,364 | 655 | 0 |
| | new | 7.46 | 237,800 | 51/306 | 295 | 34 | 2 |
| The same with `--job stock`, G | old | 23.85 | 260,400 | 8,131/20,169 | 1,873 | 799 | 6 |
| | new | 6.79 | 237,700 | 55/344 | 416 | 63 | 12 |
| `--via client --rate 300000`, C | old | no step | | | | | |
| The same with `--job stock`, C | old | 18.15 | 354,800 | 8,213/18,416 | 3,820 | 886 | 0 |
| | new | 6.78 | 297,600 | 48/106 | 232 | 53 | 0 |
| | old | 20.44 | 307,900 | 2,691/8,913 | 2,738 | 949 | 0 |
| | new | 6.79 | 297,600 | 46/88 | 485 | 46 | 0 |
| | old | 26.82 | 239,600 | 27,148/32,981 | 3,303 | 1,034 | 0 |
| | new | 6.47 | 297,600 | 45/90 | 231 | 35 | 0 |
| `--load bare`, flat out, D | old | 1.61 | 3,240,000 | 126/477 | 322 | 164 | 1 |
| | new | 1.55 | 3,467,000 | 230/382 | 199 | 131 | 0 |
| | old | 2.29 | 2,049,000 | 187/477 | 500 | 261 | 14 |
| | new | 2.50 | 2,102,000 | 313/667 | 516 | 254 | 3 |
| | old | 2.31 | 2,021,000 | 198/630 | 546 | 284 | 11 |
| | new | 2.71 | 1,909,000 | 330/992 | 425 | 204 | 2 |

Machine A makes small senders look six times cheaper, but the old build had collapsed there, and carried under a third of the load. The manual quotes the pairs
with the stock job, which give 4.9, 2.7 and 3.3. In the new build's runs with an ack p99 of 3 to 13 s, the first measured phase carried more than the set rate. So it was
still working off a backlog from its cold start.

The new build alone, at 500,000 events/s. Each pair of rows alternated on one machine.

| Options | Cost | Of it, workers | Ack p99 | Final | Read p99 | Stolen, % |
| --- | --- | --- | --- | --- | --- | --- |
| `--ramp none --base-job stock` | 4.61, 4.85, 4.41 | 0.11, 0.12, 0.11 | 254, 262, 241 | 385, 117, 99 | 79, 102, 71 | 0, 10, 0 |
| `--ramp none --base-job jar` | 4.71, 5.04, 4.77 | 0.26, 0.23, 0.21 | 210, 276, 246 | 103, 237, 181 | 65, 80, 90 | 12, 17, 11 |
| `--job stock --ramp none` | 5.19, 4.59, 5.27 | 0.12, 0.11, 0.12 | 94, 84, 119 | 112, 104, 130 | 27, 21, 46 | 0, 0, 3 |
| `--job stock --ramp guarded` | 5.46, 6.25, 6.31 | 0.45, 0.52, 0.48 | 117, 138, 158 | 233, 224, 243 | 59, 72, 58 | 0, 1, 1 |

Reading two fields adds 3%. A guarded ramp adds 20% by the medians, and 5 to 36% by pairs. Workers account for 7 of those 20 points. The nodes' part was not profiled.

## Earlier runs

- Midway, before the work on workers and the ledger, on 32 Zen 3 cores: old 11.78, 12.98 and 13.83; new 3.88, 4.51 and 4.39. Time to final was then up to 5.0 s.
- Two loads side by side on 16 cores each, with a noisy host and an unguarded step, one run each. At 1M events/s, 3 logs cost 4.23 and 6 logs 4.47. At 2M they cost 3.73 and 3.74, and both were
  seconds behind after a cold start. Bare events on 6 logs cost 1.76, against the old build's 1.53.
- The same way, but quieter: the default load 3.85 (ack p99 116), small senders 12.76 (93), the huge tenant 9.64 (128), 2M events/s 3.49 (461), the Java client with `data` 2.80, and bare 1.45.

The two builds were never run in turn at 2M events/s.

## What is left

One run each under async-profiler on 8 Zen 5 cores. They cost 4.78 and 17.5, with an ack p99 of 1.7 s and 1.1 s. Attaching the profiler takes CPU, and may add to the compiler's share.

| Share of samples, % | Meterline | Small senders |
| --- | --- | --- |
| Leaders' loops, mostly judging | 21.8 | 9.5 |
| of it, writing columns | 6.2 | 2.6 |
| of it, looking up and claiming identities | 5.5 | about 1 |
| Senders' loops: sockets, HTTP, routing | 18.6 | 18.3 |
| of it, JSON | 9.9 | 3.6 |
| of it, gunzip and writing replies | under 2 | 6.2 |
| The JIT compiler | 14.6 | 22.2 |
| Applying entries, mostly hashing and storing identities | 7.6 | 3.3 |
| Traffic between nodes | 6.5 | 6.8 |
| Jobs and tallies | 5.7 | 4.6 |
| Identity screens and volumes, in the background | 5.4 | 1.4 |
| Log writes and syncs | 5.0 | 4.1 |
| The ledger, sealing and the verifier's reads, in threads of 1% or more | 2.9 | 19.0 |
| The rest | 11.9 | 10.8 |

## Why six times was missed

Six times cheaper is 1.9, half of today's cost. No method has more than 3.5% of the profile, and no stage more than 22%. The log, which was nearly half
of the old cost, is now about an eighth with all traffic between nodes. If it and the compiler were both free, the cost would still be about 2.9. The rest is reasoned from the profile:

- **`data` is still scanned twice,** by the node that receives it and by the leader that writes its columns. With the rest of their work, those two loops are 40%, or 1.5 by themselves.
- **Identities take about a fifth,** over three replicas. The floor allowed them 43 ns an event, on a guess about cache misses that [was wrong](identity-volumes.md#wrong-guesses). So the floor of 0.6 is probably too low.
- **The compiler is still at work** 90 s after a start. A long run should be cheaper by part of its share, which was not measured here.
- **Bare events gained nothing.** They already ran on few logs and had no JSON. Storing identities in the background rose from about 0.2 cores to 0.7, which is the price of their smaller memory.

Three last tries, on 8 Zen 5 cores at 600,000 events/s with no ramp, one run each. None gained 5%.

| JVM flags | Cost |
| --- | --- |
| Unchanged | 4.29, 4.48 |
| No uncommon traps: `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 4.63 |
| The parallel collector | 4.39 |
| Less inlining and unrolling: `FreqInlineSize=120`, `InlineSmallCode=1000`, `LoopUnrollLimit=20` | 4.41. The compiler fell from 0.29 cores to 0.16, and the rest rose. |
