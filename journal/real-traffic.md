# What real traffic costs now

## The problem

Release 0.2 was cheap only for [a load that no user sends](few-logs.md). The goal was to make Meterline's load six times cheaper. **It is about five times cheaper, so the goal is missed.**
This entry has the sum, and others have each change's own gain:

- The first three times came from [few logs](few-logs.md), [columns](event-columns.md), [one loop](one-loop.md), [the worker's feed](worker-feed.md), [volumes](identity-volumes.md) and [the row store](row-store.md).
- The rest came from work on [the second scan](second-scan.md), [identities](identity-cost.md), [the log](log-cost.md), [tallies](worker-tallies.md) and [the compilers](compilers.md).

"Old" is release 0.2 (`563aaad`) with the new `bench` on top. Every run had `--windows 10s,20s --seconds 20` unless it says otherwise, and every run that
finished was exact. Cost is CPU-seconds for a million events with two versions live. Times are in ms and span the whole run after its warm-up. "Final" is the worst of about a dozen
windows. Rows are in the order run.

## The last runs

Each of the first three tables is from a fresh 32-core Zen 3 VM that ran nothing else. "Waited" is how long its CPUs waited for the host's.

### 1M events/s, at `0548685`

| Build | Cost | Of it, workers | One version | Events/s | Ack p50/p99 | Final | Read p99 | Disk, bytes | Idle cores | Threads | Nodes' memory, MiB | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 18.40 | 3.55 | 10.98 | 713,800 | 1,089/15,270 | 2,566 | 211 | 483 | 1.37 | 1,271 | 17,106 | 1,045 with Flink |
| Flink | 12.35 | | | 1,229,000 | | | | | | | | |
| new | 2.50 | 0.19 | 3.00 | 990,000 | 64/140 | 141 | 32 | 169 | 0.17 | 128 | 6,170 | 104 |
| old | 12.47 | 2.61 | 16.33 | 1,071,000 | 17,760/23,151 | 317 | 192 | 467 | 1.39 | 1,252 | 16,540 | 738 with Flink |
| Flink | 9.54 | | | 1,860,000 | | | | | | | | |
| new | 2.48 | 0.20 | 2.52 | 991,300 | 53/97 | 95 | 15 | 174 | 0.21 | 129 | 5,735 | 15 |
| old | 12.85 | 2.65 | 16.02 | 1,044,000 | 15,491/17,711 | 739 | 347 | 469 | 1.17 | 1,246 | 16,311 | 619 with Flink |
| Flink | 9.36 | | | 1,977,000 | | | | | | | | |
| new | 2.55 | 0.20 | 2.57 | 990,500 | 55/99 | 100 | 14 | 178 | 0.22 | 130 | 5,566 | 0 |

The medians give 5.1 times. But this host was short of CPU, and the old build fell behind. Against its 11.65 in [the earlier comparison](#meterlines-load), the gain is 4.7.
Flink's brokers took 3.75, 2.35 and 2.11 of its cost. [floor.c](floor/floor.c) ran before each new run, and gave 201, 161 and 159 ns an event.

### 2M events/s, at `b89e952`

The old build ran only once. It had `--ramp step`, since its guarded ramp takes no step when it is far behind.

| Build | Cost | Of it, workers | One version | Events/s | Ack p50/p99 | Final | Read p99 | Disk, bytes | Idle cores | Threads | Nodes' memory, MiB | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 10.96 | 2.11 | 8.98 | 1,290,000 | 21,840/28,738 | 218 | 121 | 452 | 1.20 | 1,215 | 17,277 | 19 |
| new | 2.09 | 0.19 | 2.11 | 1,981,000 | 86/694 | 800 | 20.8 | 162 | 0.25 | 129 | 8,463 | 0 |
| new | 2.14 | 0.20 | 2.13 | 1,980,000 | 86/366 | 511 | 20.5 | 167 | 0.17 | 132 | 7,737 | 1 |
| new | 2.25 | 0.21 | 2.06 | 1,980,000 | 85/463 | 684 | 18.1 | 164 | 0.16 | 131 | 8,612 | 1 |

The new build misses its limits on acks and time to final here, with most of the machine idle. The cause was not found.

### Other loads, at `2f62310`

The three loads ran side by side, on cores of their own, with `--job stock` and a limit of 240 s. The old build's rounds waited 468, 57 and 12 s, and the new one's 6, 1 and 1.

| Load, cores | Build | Cost | Of it, workers | One version | Events/s | Ack p50/p99 | Final | Read p99 | Disk, bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--load small-senders`, 14 | old, three times | no step | | | | | | | |
| | new | 8.14 | 0.42 | 8.48 | 197,900 | 51/79 | 114 | 16 | 299 |
| | new | 7.95 | 0.43 | 9.11 | 198,300 | 51/85 | 121 | 16 | 278 |
| | new | 8.62 | 0.47 | 8.14 | 197,900 | 51/82 | 113 | 16 | 309 |
| `--load huge-tenant`, 9 | old | 59.89 | 7.64 | 66.11 | 76,100 | 64,815/87,622 | 6,001 | 1,167 | 585 |
| | new | 5.35 | 0.26 | 6.38 | 200,900 | 49/185 | 102 | 14 | 186 |
| | old | 48.63 | 5.93 | 48.86 | 99,300 | 52,429/71,893 | 5,894 | 649 | 576 |
| | new | 5.47 | 0.31 | 6.47 | 198,200 | 50/108 | 106 | 14 | 195 |
| | old | 42.27 | 6.04 | 47.88 | 115,200 | 40,632/68,157 | 5,599 | 793 | 575 |
| | new | 4.32 | 0.24 | 4.62 | 316,300 | 53/170 | 208 | 15 | 183 |
| `--via client --rate 300000`, 9 | old | out of time | | | | | | | |
| | new | 3.72 | 0.25 | 3.71 | 296,900 | 44/72 | 99 | 15 | 196 |
| | old | out of time | | | | | | | |
| | new | 3.56 | 0.25 | 4.16 | 297,500 | 45/77 | 104 | 16 | 198 |
| | old | 18.12 | 3.08 | 15.24 | 312,400 | 1,016/10,994 | 16,032 | 1,165 | 554 |
| | new | 3.75 | 0.27 | 3.83 | 297,700 | 46/75 | 104 | 15 | 191 |

The old build collapsed with so few cores, so these are no fair ratios. Where it nearly kept up, [on Zen 5](#other-loads), the huge tenant cost it 24 to 25 and small senders 40 to 48.
Those would give about 4.5 and 5 to 6 times, across unlike machines. The old client's third run printed its figures, and then met the limit as it stopped.

### On 8-core VMs, at `0548685`

Each group of rows alternated on one machine, and the hosts took no CPU. The last four rows are at 500,000 events/s.

| Options | Cost | One version | M events/s | Ack p99 | Final | Read p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `--load bare`, old | 1.10, 1.15, 1.12 | 1.29, 1.17, 1.19 | 4.84, 4.45, 4.85 | 310, 321, 377 | 192, 240, 278 | 122, 125, 159 |
| `--load bare`, new | 1.07, 1.16, 1.16 | 0.96, 1.00, 0.98 | 4.18, 3.68, 3.83 | 305, 407, 349 | 769, 663, 532 | 57, 62, 81 |
| [The baseline](cost-per-event.md), with its own `bench` | 2.37, 2.58, 2.57 | | 2.67, 2.50, 2.48 | | | |
| `--ramp none --base-job stock` | 3.35, 3.30, 3.31 | | | 80, 84, 74 | 92, 88, 92 | 13, 17, 15 |
| `--ramp none --base-job jar` | 3.68, 3.48, 3.25 | | | 82, 95, 86 | 106, 101, 96 | 16, 20, 19 |
| `--job stock --ramp none --warm-up 70s` | 3.34, 3.11, 3.85 | | | 77, 74, 99 | 92, 86, 96 | 11, 9, 17 |
| `--job stock --ramp guarded` | 3.62, 3.25, 3.67 | | | 93, 93, 100 | 107, 104, 120 | 20, 26, 24 |

Reading two fields adds 5%, and a guarded ramp 8%. Both pairs of ranges overlap. The longer warm-up makes the nodes with no ramp about as old as the others when they are measured, which the earlier comparison did not do.
Bare events are no cheaper, and their top rate fell by a fifth, with a fifth of the machine idle. Their identities take about 290 ns in the background, where they took 60.

### Single runs on the way

- At `c06c307`, on 32 Zen 3 cores: 1M/s cost 2.90 beside small senders (8.99), and 2M/s alone 2.15 with an ack p99 of 464. The huge tenant cost 5.21 beside bare (1.33, or 1.04 with one version).
- At `3e17f53`, with `--ramp none --seconds 10` and 1M/s beside 2M/s, **the 2M/s run stalled for 10 to 24 s in 5 of 6 runs**, with one thread spinning. It was a fault in the new identity store, which `f6ab5f6` fixed.
- The same at `af64817`: 2M/s cost 2.25, 2.13 and 2.21, with an ack p99 of 1,734, 361 and 1,373. 1M/s cost 2.65, 2.37 and 2.42.
- On one 8-core Zen 5 VM at 600,000/s, the cost went from 5.37 (`a79948a`) to 4.12 (`c0c413d`) and 3.20 (`c06c307`).

## Why six times was missed

Six times cheaper is 1.9 to 2.1, and the cost is 2.5. No one stage holds the difference. This is the run that cost 3.20, by thread:

| Threads | ns an event |
| --- | --- |
| Leaders' loops | 734 |
| Senders' loops | 680 |
| Compilers | 314 |
| Traffic between nodes | 293 |
| Identities, in the background | 264 |
| The ledger, sealing and reads | about 260 |
| Jobs | 226 |
| Applying entries | 145 |
| Log writers | 119 |
| The collector | 49 |
| The rest | about 115 |

- **Much of the cost does not grow with the rate.** At `c06c307`, the runs at 1M and 2M events/s put one more event at about 1.4 µs, and about 1.5 cores were fixed. The last runs give 1.8 µs and 0.7 cores, from two VMs.
  The fixed part is probably compiling, wake-ups, and the work for each entry and window.
- **The two loops are 44%,** and the compilers are still at work when a run ends.
- **The other way to meet the goal, twice the floor, is far off.** floor.c measures 0.16. It leaves out requests, wake-ups, rows and all checks, which the [estimate of 0.6](few-logs.md#the-floor) allowed for.

## The earlier comparison, at `2e6d0ad`

Here "new" is `2e6d0ad`, which was three times cheaper.

### Meterline's load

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

### Other loads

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

Machine A makes small senders look six times cheaper, but the old build had collapsed there, and carried under a third of the load. The pairs
with the stock job give 4.9, 2.7 and 3.3. In the new build's runs with an ack p99 of 3 to 13 s, the first measured phase carried more than the set rate. So it was
still working off a backlog from its cold start.

The new build alone, at 500,000 events/s. Each pair of rows alternated on one machine.

| Options | Cost | Of it, workers | Ack p99 | Final | Read p99 | Stolen, % |
| --- | --- | --- | --- | --- | --- | --- |
| `--ramp none --base-job stock` | 4.61, 4.85, 4.41 | 0.11, 0.12, 0.11 | 254, 262, 241 | 385, 117, 99 | 79, 102, 71 | 0, 10, 0 |
| `--ramp none --base-job jar` | 4.71, 5.04, 4.77 | 0.26, 0.23, 0.21 | 210, 276, 246 | 103, 237, 181 | 65, 80, 90 | 12, 17, 11 |
| `--job stock --ramp none` | 5.19, 4.59, 5.27 | 0.12, 0.11, 0.12 | 94, 84, 119 | 112, 104, 130 | 27, 21, 46 | 0, 0, 3 |
| `--job stock --ramp guarded` | 5.46, 6.25, 6.31 | 0.45, 0.52, 0.48 | 117, 138, 158 | 233, 224, 243 | 59, 72, 58 | 0, 1, 1 |

Reading two fields adds 3%. A guarded ramp adds 20% by the medians, and 5 to 36% by pairs. Workers account for 7 of those 20 points. The nodes' part was not profiled.

### Earlier runs

- Midway, before the work on workers and the ledger, on 32 Zen 3 cores: old 11.78, 12.98 and 13.83; new 3.88, 4.51 and 4.39. Time to final was then up to 5.0 s.
- Two loads side by side on 16 cores each, with a noisy host and an unguarded step, one run each. At 1M events/s, 3 logs cost 4.23 and 6 logs 4.47. At 2M they cost 3.73 and 3.74, and both were
  seconds behind after a cold start. Bare events on 6 logs cost 1.76, against the old build's 1.53.
- The same way, but quieter: the default load 3.85 (ack p99 116), small senders 12.76 (93), the huge tenant 9.64 (128), 2M events/s 3.49 (461), the Java client with `data` 2.80, and bare 1.45.

### The profile then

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

### What that profile suggested

Six times cheaper is 1.9, half of the cost then. No method has more than 3.5% of the profile, and no stage more than 22%. The log, which was nearly half
of the old cost, is now about an eighth with all traffic between nodes. If it and the compiler were both free, the cost would still be about 2.9. The rest is reasoned from the profile:

- **`data` was still scanned twice,** by the node that receives it and by the leader that writes its columns. With the rest of their work, those two loops are 40%, or 1.5 by themselves.
- **Identities take about a fifth,** over three replicas. The floor allowed them 43 ns an event, on a guess about cache misses that [was wrong](identity-volumes.md#wrong-guesses). So the floor of 0.6 seemed too low.
- **The compiler is still at work** 90 s after a start. A long run should be cheaper by part of its share, which was not measured here.
- **Bare events gained nothing.** They already ran on few logs and had no JSON. Storing identities in the background rose from about 0.2 cores to 0.7, which is the price of their smaller memory.

Three last tries, on 8 Zen 5 cores at 600,000 events/s with no ramp, one run each. None gained 5%.

| JVM flags | Cost |
| --- | --- |
| Unchanged | 4.29, 4.48 |
| No uncommon traps: `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 4.63 |
| The parallel collector | 4.39 |
| Less inlining and unrolling: `FreqInlineSize=120`, `InlineSmallCode=1000`, `LoopUnrollLimit=20` | 4.41. The compiler fell from 0.29 cores to 0.16, and the rest rose. |
