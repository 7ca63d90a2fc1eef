# An honest `bench`

**Problem.** `bench --load small-senders` cost 8.1 CPU-seconds a million on release 0.4. A review's own generator, with senders as they really are, cost 23.
Ours had seven spellings of 250 bytes each, sent nothing too late, and read 20 tenants a second. Work on speed would have been tuned to that.

## What the loads are now

| Change | Why this way |
| --- | --- |
| 128 made-up programs with 8 spellings each, drawn from the seed | Written-out templates can be learnt by a scanner, and by its author. Another seed gives other spellings. |
| Free text in half of the spellings: 85% up to 16 words, 2% up to 1,024 | A slice of one long text costs one copy. A fixed set of notes would fit a dictionary. |
| Each event of a request has its own spelling | As behind a collector. One program's request is tidier, so this errs on the hard side. |
| 2% too late, 2% of requests again, 30% gzipped, 200 reads a second | The review's generator was not kept, so these shares are worked back from its profile. |
| `held-out-large` and `held-out-small` | Other seeds, layouts, sizes and shares. They were not run while anything was tuned. |

One run each on release 0.4, on 32 cores whose host was short of CPU, so costs are high. Every total was exact.

| Load | Cost: young, warm | Disk, bytes an event | Ack p50, p99, p99.9, ms | Generator: cost; its part of the p99, ms |
| --- | --- | --- | --- | --- |
| `meterline` | 6.4, 4.7 | 159 | 68, 193, 301 | 1.4; 15.5 |
| with `--tls`, on a quieter host | 7.5, 3.6 | 156 | 67, 118, 162 | 1.4; 4.7 |
| `small-senders` | 44, 26 | 666 | 70, 176, 232 | 12; 6.9 |
| `single-events` | 221, 91 | 250 | 50, 86, 116 | 88; 9.8 |

The review's senders wrote 1,080 bytes an event, so theirs were larger than ours.

## Keeping the generator out of the figures

- **Checks ran on the sockets' threads,** under one lock that a check of 1.6 million rows also held. They have a thread of their own now.
- **Checking one tenant visited every late event** of its window, and those were only folded in while no read was open. With steady reads that is never.
- **256 connections** bound the rate to 256,000 events for each ack's wait. I guessed that this was 0.4's cap of 3.6M/s. It was not: with 1,500 connections it carried 2.8M/s.
- **The JDK's HTTP client** cost about 1.7 ms of CPU a read, on four threads. With reads on a Netty loop, the median that `bench` showed for the same nodes fell from 2.7 to 1.4 ms.
- A reply's results are compared as bytes with those seen before, and parsed only once.
- **ZGC lost.** On six cores the generator's delay had a p99 of 32 ms with it and 6 with G1, in one run each. It runs on G1 with the nodes' settings.
- Numbers from tables and draws with no branch gained nothing that 30% of noise would show. The tables stayed because they are less code.

**Not reached:** the generator still costs 0.95 at 2.8M/s, so 10M/s takes about ten cores, and no cluster has yet taken that from it. A third is writing JSON, and a fifth its sockets.
Its own delay has a p99 of 5 ms or more on a busy host. `bench` prints that, so a run that it spoils shows it.

## One Zipf distribution from many machines

Each copy of `load` had a distribution of its own, so N copies hid a largest tenant N times as large.

| Option | Why not |
| --- | --- |
| Each copy sends its buckets' share of one distribution | The largest tenant is 9% of all: 1.8M events/s from one machine at 20M/s. |
| All send for all, and their tallies are merged | No read could be checked as it comes. |
| All send for all, under meters of their own | N times the rows. |

So a tenant that would be over an eighth of one copy's load is sliced among several, each under meters of its own, and the rest go by bucket.
That is about four slices a copy. With 20 copies, the first, second and tenth tenants are within 3% of their shares.

## The figures of release 0.5

The runs behind [the manual's figures](../docs/performance.md), at 26c54b60 and a164775f, in ms and bytes an event. The builds took turns, 0.4 first. No run was dropped or repeated, and every total was exact.

| Load | Build | Cost: young; one version; two | Ack p50 | p99 | p99, last 10 s | p99.9 | Read p99 | Final, worst | Disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `meterline` | 0.4 | 6.1, 6.6, 5.8; 3.67, 3.95, 3.66; 2.87, 2.96, 2.96 | 51, 73, 54 | 103, 207, 104 | 99, 96, 98 | 305, 357, 266 | 11.6, 48.1, 13.2 | 106, 201, 113 | 158, 159, 160 |
| | 0.5 | 6.6, 6.5, 5.9; 3.60, 3.99, 3.84; 2.89, 3.54, 3.70 | 13.2, 16.6, 17.9 | 25, 54, 76 | 24, 32, 82 | 36, 81, 136 | 5.5, 11.7, 15.0 | 39, 49, 50 | 158, 160, 160 |
| `small-senders` | 0.4 | 44, 35, 35; 25.3, 21.8, 21.2; 26.9, 22.5, 21.0 | 59, 56, 59 | 106, 106, 105 | 100, 86, 95 | 137, 242, 188 | 15.4, 10.4, 10.4 | 111, 100, 93 | 671, 656, 642 |
| | 0.5 | 39, 37, 38; 17.1, 18.9, 17.2; 15.5, 15.8, 14.9 | 12.7, 12.5, 12.0 | 23, 24, 21 | 22, 23, 20 | 28, 34, 27 | 5.0, 5.5, 4.5 | 46, 32, 37 | 588, 601, 612 |
| `held-out-large` | 0.4 | 6.9, 6.3, 5.9; 3.92, 3.44, 3.56; 3.51, 3.44, 2.93 | 55, 52, 52 | 187, 99, 214 | 103, 98, 85 | 322, 118, 410 | 11.0, 10.8, 10.5 | 111, 100, 98 | 154, 154, 151 |
| | 0.5 | 7.0, 7.0, 6.5; 3.72, 3.28, 3.39; 3.47, 3.06, 3.19 | 14.3, 13.0, 13.8 | 27, 25, 27 | 25, 24, 27 | 43, 48, 49 | 6.3, 4.9, 5.2 | 40, 37, 36 | 154, 153, 153 |
| `single-events` | 0.4 | 128, 129, 113; 81, 81, 75; 83, 77, 75 | 44, 44, 43 | 70, 70, 69 | 70, 70, 69 | 75, 77, 73 | 15.4, 12.6, 10.2 | 97, 94, 91 | 241, 240, 244 |
| | 0.5 | 200, 182, 183; 107, 103, 100; 107, 98, 101 | 9.2, 9.0, 9.0 | 15.7, 15.7, 15.2 | 15.5, 15.3, 15.0 | 21, 22, 19 | 11.8, 9.1, 8.6 | 37, 46, 42 | 396, 396, 396 |

| Load | Build | The VM's wait for its host's CPUs, s | Generator's cost, last 10 s | Its delay, p99 | Workers' cost, last 10 s | Warm-up, s |
| --- | --- | --- | --- | --- | --- | --- |
| `meterline` | 0.4 | 0.2, 223, 20 | 0.97, 1.13, 1.10 | 4.8, 29.1, 4.7 | 0.22, 0.23, 0.22 | 14, 12, 12 |
| | 0.5 | 0.6, 285, 130 | 0.98, 1.32, 1.40 | 3.0, 6.2, 10.4 | 0.27, 0.29, 0.34 | 11, 20, 20 |
| `small-senders` | 0.4 | 25, 2.1, 1.6, with the next two loads | 10.3, 8.9, 8.9 | 5.7, 3.9, 3.8 | 5.9, 5.0, 3.6 | 13, 12, 12 |
| | 0.5 | 4.1, 2.2, 1.6, likewise | 9.4, 9.5, 9.1 | 3.1, 2.8, 2.5 | 1.7, 1.7, 1.7 | 15, 15, 15 |
| `held-out-large` | 0.4 | | 1.34, 1.22, 1.01 | 5.2, 4.0, 7.6 | 0.38, 0.39, 0.36 | 9, 9, 9 |
| | 0.5 | | 1.37, 1.09, 1.16 | 3.7, 3.0, 3.4 | 0.45, 0.42, 0.44 | 11, 11, 12 |
| `single-events` | 0.4 | | 80, 76, 76 | 3.1, 2.7, 2.7 | 8.5, 8.4, 8.3 | 23, 24, 24 |
| | 0.5 | | 77, 72, 74 | 1.4, 1.6, 1.6 | 9.7, 9.8, 9.9 | 22, 22, 22 |

- **The host was starved in `meterline`'s second and third rounds,** and more so in 0.5's turns. Those runs set its medians. In the one calm round both builds cost the same, but one pair proves little: the calm runs below had the new build 14% dearer.
- **The other three loads had another VM,** which was calm but for 0.4's first turn. That turn is its dearest on all three.
- **`held-out-large` shows no difference in cost:** 0.5's range lies inside 0.4's. 0.5 also had 2 to 3 s more warm-up. 0.4's two high p99s come from before the last 10 s.
- **Small senders' targets** are a third of 0.4's cost and half of its writes, so they moved with these runs.
- **Not run on this build, for lack of time:** 2M and 1,000 events/s, the Java client, `held-out-small`, Flink, the `baseline` commit, the highest rate, and the archive's cost.
- Fixes to restores, backfills, restating and the ledger's reads came after a164775f, and were not timed.

## Beside release 0.4

A day before the release: 26c54b60 and 216694a7, in ms and bytes an event. The builds took turns, 0.4 first. No run was dropped or repeated, and every total was exact.
`meterline` had one 32-core VM, and the other three loads another.

| Load | Build | Cost: young; one version; two | Ack p99 | p99.9 | Read p99 | Final, worst | Disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `meterline` | 0.4 | 5.4, 6.0, 6.6; 3.69, 3.85, 4.10; 3.03, 2.95, 3.33 | 125, 101, 104 | 408, 290, 121 | 11.9, 10.8, 12.7 | 114, 104, 116 | 160, 158, 158 |
| | new | 6.3, 6.5, 6.7; 3.59, 4.44, 3.60; 3.33, 4.22, 3.46 | 25, 53, 32 | 37, 83, 71 | 5.4, 8.9, 7.0 | 45, 69, 63 | 163, 161, 162 |
| `small-senders` | 0.4 | 41, 39, 37; 24.9, 25.7, 25.5; 25.2, 25.5, 27.5 | 123, 221, 181 | 182, 358, 319 | 18.2, 15.1, 12.7 | 115, 113, 105 | 661, 637, 631 |
| | new | 37, 36, 35; 18.0, 16.7, 16.3; 17.0, 16.1, 14.1 | 27, 25, 21 | 36, 34, 26 | 5.2, 5.0, 4.9 | 39, 32, 38 | 623, 601, 607 |
| `held-out-large` | 0.4 | 5.9, 5.7, 5.8; 3.50, 3.54, 3.67; 3.41, 3.47, 3.26 | 98, 100, 115 | 115, 119, 270 | 11.4, 12.2, 11.7 | 108, 104, 109 | 155, 155, 150 |
| | new | 7.3, 6.6, 8.9; 3.70, 3.19, 4.65; 3.25, 4.12, 5.19 | 26, 28, 52 | 36, 43, 69 | 5.6, 5.7, 10.0 | 36, 39, 57 | 154, 150, 157 |
| `single-events` | 0.4 | 136, 125, 128; 85, 85, 84; 84, 78, 78 | 72, 71, 70 | 79, 77, 75 | 23.5, 12.8, 14.9 | 95, 92, 94 | 242, 241, 241 |
| | new | 195, 191, 197; 102, 107, 113; 107, 112, 117 | 15.9, 15.9, 16.3 | 20, 19, 23 | 11.1, 8.7, 17.2 | 33, 37, 36 | 393, 395, 397 |

The host was never starved: in no round did the VM wait over 4.1 s for its CPUs. Yet the generator, which does the same work in every run of a load, varied by up to 70%.

| Load | Build | Generator's cost, last 10 s | Its delay, p99 | Workers' cost, last 10 s | Warm-up, s |
| --- | --- | --- | --- | --- | --- |
| `meterline` | 0.4 | 1.07, 1.12, 1.45 | 5.5, 4.2, 5.3 | 0.22, 0.22, 0.24 | 20, 12, 18 |
| | new | 1.28, 1.80, 1.36 | 3.3, 23.9, 4.1 | 0.31, 0.37, 0.32 | 11, 19, 18 |
| `small-senders` | 0.4 | 11.1, 10.1, 11.0 | 13.1, 4.9, 4.0 | 4.4, 4.1, 4.5 | 14, 11, 11 |
| | new | 10.3, 9.5, 8.5 | 3.3, 3.2, 2.6 | 2.0, 1.9, 1.8 | 20, 19, 19 |
| `held-out-large` | 0.4 | 1.29, 1.30, 1.24 | 4.2, 5.6, 4.4 | 0.40, 0.44, 0.38 | 13, 13, 13 |
| | new | 1.16, 1.40, 1.69 | 3.7, 4.4, 8.6 | 0.61, 0.81, 0.95 | 10, 12, 8 |
| `single-events` | 0.4 | 82, 78, 78 | 4.4, 3.1, 2.9 | 9.2, 8.1, 7.8 | 22, 23, 23 |
| | new | 74, 80, 80 | 1.7, 1.6, 1.6 | 9.9, 9.8, 10.6 | 21, 22, 22 |

- **The new build's dearest runs of large requests are the generator's too,** so the VM was probably slower then. The new nodes may also slow the generator. These runs cannot tell the two apart, so no figure is corrected.
- **The warm-up ends on a window's boundary.** That gave the new build 6 to 8 s more with small senders, which flatters it. Ten seconds earlier its nodes cost 15.7, not 14.2. With `held-out-large` it got 1 to 4 s less.
- **Workers cost more than 0.4's with large requests,** in every run. That was not traced.
- **`meterline` shows no gain over the earlier build below,** though [packing](packing-at-the-gateway.md) and [cheaper entries](entry-cost.md) gained about a tenth side by side. That is less than these runs differ by.

### An earlier build

These are 26c54b60 and 2285795b, before those two changes. In the new build's third round the VM waited 355 s for its host's CPUs,
and in every other under 3 s. `held-out-large` had run once before, at 50,000 events/s, to check the report's format.

| Load | Build | Cost: young; two versions | Ack p99 | p99.9 | Read p99 | Final, worst | Disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `meterline` | 0.4 | 6.6, 5.0, 4.7; 2.97, 2.89, 3.09 | 114, 95, 95 | 345, 106, 132 | 13.1, 10.6, 10.6 | 99, 108, 108 | 156, 163, 162 |
| | new | 5.7, 6.5, 5.9; 3.41, 3.39, 3.03 | 30, 28, 32 | 44, 40, 51 | 5.1, 5.1, 5.2 | 46, 44, 39 | 161, 162, 164 |
| `small-senders` | 0.4 | 37, 36, 38; 24.5, 23.4, 24.8 | 174, 190, 229 | 328, 328, 369 | 11.9, 10.9, 12.3 | 100, 95, 105 | 628, 634, 644 |
| | new | 37, 38, 36; 20.7, 20.6, 28.2 | 25, 24, 206 | 35, 37, 257 | 5.9, 5.8, 48 | 38, 37, 213 | 595, 607, 592 |
| `held-out-large` | 0.4 | 5.8, 6.4, 5.5; 3.31, 3.44, 3.18 | 122, 139, 96 | 296, 298, 106 | 11.4, 12.0, 11.4 | 105, 106, 102 | 152, 152, 148 |
| | new | 6.2, 7.0, 8.3; 3.90, 4.24, 4.30 | 33, 33, 197 | 47, 45, 241 | 5.5, 5.7, 29 | 35, 34, 158 | 157, 157, 152 |
