# Halving what workers cost

**Problem.** After [the first round](worker-feed.md), workers cost 0.6 to 0.7 CPU-s per million in a guarded ramp, and 2.5 under small senders.
Job threads were just over half of the first figure and compilers a quarter. Under small senders the compilers were nearly 40%.

All figures are from one 8-core AMD EPYC VM, whose speed drifted by 30% within minutes. [`WorkerCost`](worker-feed/WorkerCost.java) feeds a real worker in real time, and
[`HotCost`](worker-feed/HotCost.java) computes the same log flat out. Both give the run half of the buckets, and report ns for each event **fed**. The builds in one table of theirs ran at once.

## On a cluster

`bench --rate 600000 --windows 10s,20s --seconds 20`, one run each, with no profiler. Only the workers' figures belong to these changes.

| Run | All | Workers | Job threads, ns | Compilers, ns | Workers' memory, MiB |
| --- | --- | --- | --- | --- | --- |
| Guarded ramp of a jar, before | 4.93, 6.54 | 0.61, 0.74 | 335, 406 | 154, 179 | about 1,800 |
| With one JVM a version, and the first change below | 6.03 | 0.35 | 258 | 48 | 725 |
| With all changes | 3.22 | 0.25 | 201 | 28 | |
| Guarded ramp of the stock job | 3.99 | 0.27 | 191 | 27 | |
| No ramp, stock job | 3.61 | 0.11 | 75 | 25 | 535 |
| No ramp, a jar that reads two fields | 3.61 | 0.26 | 208 | 17 | |
| Small senders at 150,000/s, before | 19.9 | 2.55 | 1,178 | 955 | 1,466 |
| The same, with all but the compilers' flags | 12.5 | 0.67 | 462 | 124 | 729 |

The machine was about a fifth faster in the third row than in the three after it. Reading two fields adds 4% to the cluster's cost in workers.
A guarded ramp of the stock job added 10%: four points in workers, and nearly five in the threads that store identities. Those are no part of a ramp, but
grow with time, and a ramp is measured 40 s later in a run. In two profiles, the ledger's extra rows and the feed added about one point.

## One JVM for a version

This was the largest gain, though it was not measured alone on a cluster. A ramp started three JVMs on each node. Now it starts one, which the shadow
warms for the first step. Two lanes that are fed the same entries also get one copy of them.

It had been turned down because a shadow meets events that its owner never sees. So each role has its own threads, and a job that throws or is slow harms only
its own lane. If the process dies, the lanes get one each, and the owner starts again at once with no blame. The price is that one restart, and a shared heap.

## The tally

| `HotCost` | stock | two fields | named sum | defined sum | with a dimension | max | distinct |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 36 | 83 | 233 | 268 | 303 | 244 | 283 |
| Cells in late windows too, no new row for a finer scale, no call of the stock job | 34 | 85 | 233 | 263 | 301 | 226 | 282 |
| Batched cells, also for named sums; masks from packed columns; meters as cached strings | 26 | 96 | 124 | 113 | 204 | 240 | 245 |
| Small senders, the same three builds | 89, 83, 79 | 145, 139, 112 | 233, 224, 194 | 260, 248, 172 | 301, 296, 277 | 250, 243, 210 | 263, 259, 247 |

| `WorkerCost`, job threads once warm | stock | two fields | named sum | defined sum | with a dimension | max | latest | distinct |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Meterline, before | 68 | 146 | 320 | 349 | 307 | 243 | 275 | 278 |
| after | 58 | 148 | 165 | 173 | 196 | 208 | 238 | 253 |
| Small senders, before | 143 | 203 | 324 | 333 | 419 | 318 | 319 | 348 |
| after | 97 | 159 | 260 | 240 | 302 | 264 | 294 | 290 |

The first four columns of the second table ran apart from the last four. **A job that reads two fields gained nothing on Meterline's load.**

A named sum has cells for each meter and dimensions, by the number of the event's own series, and they merge by name only at the commit. A job that adds to
more than 20 rows for an event goes by name from then on, since its limits count rows. Other aggregates still go by name: a cell would change the scale of a largest amount, and has no room for a time or a member.

The stock job with no setting is sent only series, times and amounts. That took the worker's reading thread from 12 ns to 10, so that thread's cost was
wake-ups and not bytes. A job that reads `data` no longer loads a JSON mapper, which took about 0.4 s off its first 5 s.

## Compilers

The first round's high thresholds left a ramp's new paths in profiling code for seconds. With the JVM's own, a profiled ramp's job threads cost 230 ns against 283 and 294,
on a machine that was about 10% faster at the time. The compilers cost the same.

One core is different. There a cold worker replayed 14 s of 44,000 events/s beside two busy loops:

| Seconds to replay | Before | High thresholds | The JVM's own | Quick compiler alone |
| --- | --- | --- | --- | --- |
| Stock job | 3.1 | 2.5 | | 1.5 |
| A defined meter with a dimension | 5.5 | 3.7 | | 2.8 |
| A jar that multiplies | 3.3, 3.3 | 2.4, 2.8 | 2.5, 3.3 | 1.6, 1.9 |

So on one or two cores the stock job gets the quick compiler alone, and no huge pages. Once warm it then costs the same, or 495 ns against 292 with a dimension.
A jar keeps the optimizing compiler, since its job may be heavy. A new leader also starts guards and replays only after its owners have caught up, or after 5 s. That gain is reasoned, not measured.

## What gave nothing

| Try | Result |
| --- | --- |
| An archive of the worker's classes | 0.2 to 0.3 s off the 1.2 to 1.6 s of a start and its first 5 s. It would need a second archive beside the node's, and was not built. |
| No `synchronized` around a job's calls | 71 and 74 ns against 71 and 77 |
| Forced inlining, which in one of two runs removed a job's garbage | 63 and 67 against 71 and 77, and a dearer start |
| Loading each packed column before use | 3 to 4%, within the noise; removed |
| A young generation of 3, 4 or 96 MB, a longer allocation prefetch, `InlineFrequencyCount`, higher thresholds for the quick compiler, compilers at full priority | Within the noise |
| The optimizing compiler alone | Over twice as dear in the first 5 s |

## Wrong guesses

We expected most from taking the stock job's call out of the loop, and it gained 2 ns. We then blamed the locks, and then profiling code, for a job's 100 ns an event.
With the JVM's own thresholds 92% of the samples are in optimized code, and they are spread over many small reads of packed columns. In real time every job costs about
twice its `HotCost`. We take that for cold caches, since larger batches helped: 85, 70, 60 and 59 ns at 0.5, 2, 3 and 8 MB.
