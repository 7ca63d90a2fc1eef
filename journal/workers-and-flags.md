# Dearer workers, and the JVM's flags once more

**Problem.** Meterline's load cost 3.46 CPU-seconds a million, against 3.03 in release 0.4 and a target of 1.2. Workers cost 0.32 against 0.22, and with a young second version 0.81 against 0.40.

**Result.** A new worker's excess is traced, and at least halved. A warm one's is traced in part, and stays. No flag was changed. **Meterline's cost is as it was, and the target is still missed.**

## Where the time goes

One profile of 29056838 on six cores of a busy host, at 1M events a second, just after a guarded ramp's first step. Ns an event, for all nodes and workers.

| Part | Ns |
| --- | --- |
| The kernel: sockets; the logs' writes and syncs; waiting and waking | 290; 225; 230 |
| Decoding; sorting by log | 300; 80 |
| Reading and hashing runs; numbering names; columns | 140; 60; 135 |
| Identities: finding; keeping | 100; 100 |
| Reads | about 200 |
| The nodes' compilers | 140 |
| Workers: the jar's calls; choosing events; sums; compilers; the rest | 105; 55; 45; 45; 55 |
| The rest of the nodes, mostly Raft, HTTP and hand-offs | about 880 |
| All | 3,190 |

In the nodes, no method of ours has over 36 ns of its own. The two largest wait for memory, in the screen and in the table of names.

## The workers

[`WorkerCost`](worker-feed/WorkerCost.java), with `-Dentries=100 -Drate=330000`. The builds in one row ran at once.

| Job threads, ns an event fed | 0.4 | 29056838 | That, but without |
| --- | --- | --- | --- |
| Stock job | 40, 44 | 44, 43 | |
| A defined sum | 116, 113, 116 | 141, 141, 137 | levels and `where`: 139, 140, 138 |
| A jar that reads two fields | 107 | 132, 140 | the [check for state](stateful-jobs.md): 124, 134 |
| That jar's first 15 s, CPU-s of its process | 2.4 | 3.5, 3.5 | the check: 2.5, 2.7 |

- **Levels and `where` cost plain sums nothing that shows.** No sample of the cluster's profile was in their code either. In that row, both new builds had the JVM's own `InlineSmallCode`.
- **Feeds are no more frequent.** They still wait for a tick or 2.7 MB.
- **Reading `data` costs about 20 ns more for each event fed,** of which half are computed. A job now walks through an event's pieces to find a field. That stays.
- **The check for state spent its whole second of credit as soon as a worker was busy.** Three new workers then add 0.3 to ten seconds at 1M/s. Only the first checks need so much, since they load classes.
  So after 1,000 checks the most is 50 ms. The first 15 s fell from 3.2 and 3.4 CPU-s to 2.6 and 2.8, and in a crowded run from 3.7 and 4.0 to 3.2 and 3.7.
  A warm worker gains nothing. Its share of time for checks is the same, but a burst after a quiet quarter of an hour gets a twentieth as many.

## The nodes' flags

Clusters ran [side by side](entry-cost/side-by-side.py) on 32 cores, with `--ramp guarded`. Every total was exact. They shared a disk, so their waits say nothing.
First came single runs of four clusters at once. Figures are the nodes' cost with two versions. Two clusters with the same options cost 3.03 and 3.05.

| Options | With | Without |
| --- | --- | --- |
| No safepoints in counted loops; the parallel collector; six processors | 3.25; 2.87; 2.80 | 3.11, on a starved host. Half of the last two gains was in collectors' threads. |
| `UseAVX=2`; no unrolling, vectors or such safepoints; no uncommon traps | 3.28; 3.21; 3.47 | 3.24 |
| More inlining of hashes; two collector threads and a young generation of 256 MB; `InlineFrequencyCount=500` | 3.02; 3.08; 3.03 | 3.07 |
| `InlineSmallCode=1000`; optimizing after 2,000 calls, not 5,000 | 2.97; 2.87 | 3.03 |
| Both of those; both, after 1,000 calls; both, with less unrolling and four collector threads | 2.92; 3.05; 2.93 | 3.04 |
| Both; 2,000 calls alone; both, and profiling however long the compiler's queue is | 3.06; 2.98; 3.27 | 2.77, on a starved host |

The two that looked best then ran five times, in changing order.

| At ef0a5d22 | Cost with two versions | Mean | The nodes' compilers, ms a second |
| --- | --- | --- | --- |
| As it is | 3.49, 3.23, 3.19, 3.39, 3.26 | 3.31 | 188 |
| `InlineSmallCode=1000` | 3.46, 3.26, 3.19, 3.45, 3.25 | 3.32 | 150 |
| [That, and 2,000 calls](workers-and-flags/optimize-sooner.patch), with the JDK's class loading never optimized | 3.34, 3.18, 3.13, 3.46, 3.16 | 3.25 | 132 |

**The last was not kept.** It gains under 2%, by moving the compilers' work to before the measured seconds. And three nodes' start took 26.7 CPU-s against 23.9, or 28.8 with the patch alone, as means of three.
After a minute, compilers are 6% of the cost and collectors 1 to 2%, so no flag of theirs can gain more.

## Changes to code that gained too little

| Try | Result |
| --- | --- |
| [Filling a column at a time, and keeping a table's whole ending](workers-and-flags/columns-and-ending.patch) | [Stages](packing-at-the-gateway/Stages.java), means of three: judging 166 against 170, sorting 39 against 41. Nodes: 2.88 and 2.54, against 2.63 and 2.59. |
| The leader's thread hashes every run | Nodes: 2.62 and 2.43, against 2.88 and 2.54. The three threads concerned gained 7% once and nothing once, and it lowers the top rate. |
| One loop for peers on 32 cores, not two | Those loops: 309 and 305 ms a second, against 335 and 326 |
| [Workers read their masks forwards](workers-and-flags/forward-masks.patch), for the processor's prefetcher | Stock job: 47 and 47, against 47 and 48 |
| A quick path for a `data` that comes first | The jar: 140 and 144, against 147 and 153. A defined sum: 168 and 159, against 158 and 151. |
| No locks around a job's calls | 127 and 133, against 132 and 140 |
| The JVM's own `InlineSmallCode` in workers | The jar gained 5 to 15% in four runs, and a defined sum nothing. On overloaded cores its first 15 s took 6.5 CPU-s against 4.3, as medians of three. |

## Wrong guesses

- That the workers' newer compiler options had made their code slower. With the earlier ones the jar cost 130 against 132.
- That optimizing sooner gained 5%, as two single runs showed.
- That feeds often fall back to the stored log, as a first profile showed. The profiler had printed to a worker's pipe, which ends that worker.
