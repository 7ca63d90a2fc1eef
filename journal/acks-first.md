# Acks first

## The problem

After [busy cores](busy-cores.md), two failovers on one-core machines still held acks for 4.6 and 4.9 s. The elections were over in time, and their winner was too slow. Two
samples in an hour, on machines that differ by a factor of two, could not show why.

So I made the fault common. Two clusters of nine nodes ran side by side on one machine, each node pinned to a core, and [a real-time spinner](acks-first/slow-core.c) took a set share of each
core. At 400,000 events/s, with three ledger shards and `chaos --commands all`, each node was frozen once in 200 s. A patched build logged each step of an election, and a sampler read every thread's run and wait time.

- **Elections were not the problem.** They ended after 1.1 to 1.8 s even on a cluster that was 40 s behind, and seldom later.
- **Events were not the cost.** Judging and jobs took about a tenth of a node's CPU. Sockets and Ratis took over a quarter, and the compilers a third.
- **The slowest node got the most requests.** A node answered every request within 200 ms, with a ticket if it had nothing yet. A sender makes 90 requests a second, so at 3 s of delay that comes to
  1,350 more a second, just to ask again. I found this by reading, after the sockets had been the largest thread on every stalled node.
- **A one-core node had a large node's budget** of 200 log entries a second. At 1,100 events an entry, the entry cost far more than its events.
- **The thread that judges got an eighth of the core,** beside the compilers, two whole-window reads, and three threads for each worker that was starting.

## Options

Each row is one pair of runs, side by side. "Mean" is the mean of each second's ack p99. "Freezes" gives the worst second after each of the nine, and the first few
fall into the backlog of a cold start. The host's own speed changed by half within the hour, and chaos broke jobs in some runs only, so compare within a row, and trust only large differences.

| Core left | Without | With | Mean, s | Freezes over 3 s | Worst, s |
| --- | --- | --- | --- | --- | --- |
| 2/3 | the old build | [nice values by thread](acks-first/renice.py) | 14.4 → 3.1 | 7 → 2 | 42 → 17 |
| 2/3 | fewer requests | and 120 ms between entries | 4.6 → 1.6 | 6 → 1 | 14 → 3.1 |
| 2/3 | both of those | and nice values | 2.6 → 0.7 | 2 → 0 | 8.5 → 2.1 |
| 2/3 | all that was kept but nice values | nice values by thread | 1.7 → 0.9 | 2 → 1 | 3.4 → 6.1 |
| 2/3 | both compilers at nice 8 | and reads, twice | 4.7 → 2.1, 1.5 → 1.7 | 3 → 1, 2 → 1 | 20 → 9.6, 4.2 → 9.0 |
| 2/3 | only the optimizing compilers lowered | also quick compilers, reads and workers' starts | 1.1 → 0.8 | 0 → 0 | 3.0 → 2.2 |
| 2/3 | the JVM's own priorities | nice values by thread, twice | 0.3 → 0.3 | 0 → 0 | 1.6 → 1.9 |
| 1/2 | the old build | all but workers at nice 6, twice | 2.3 → 1.1, 0.9 → 0.5 | 1 → 1, 1 → 0 | 7.0 → 6.3, 3.1 → 2.4 |
| 1/2 | that build | workers at nice 6 | 0.6 → 0.5 | 1 → 0 | 3.2 → 2.4 |
| 0.45 | the old build | what was kept | 4.4 → 1.0 | 4 → 0 | 18 → 2.8 |

The 6.1 s was a cold node that won three partitions of five. The 6.3 s was a node that won two partitions while three workers were starting. Their threads took four shares of the core, which is why whole workers are now lowered.

## What was kept

- A node holds a request until some run of it has a verdict, for up to 4 s. A sender whose oldest request is over 200 ms old lets new events gather for a quarter of the excess. Neither changes the wire format, and
  neither acts while acks are prompt.
- The budget of entries is 20 a second for each core, up to 200. On one core with two leaders, that is 100 ms between entries instead of 50.
- Compilers run at nice 4, workers at 6, and reads of all tenants at 8.
- A node that was slow of late stands last in elections. A young worker that an event killed waits 5 s to restart. Both were built on reasoning, and their own effects were not measured.

The JVM's options do as well as setting each thread's value from outside, and need no scan of `/proc`. They cost two things: JVM warnings are off, because one would appear at
every start, and the values are absolute, so they override a `nice` around the node.

## What it costs

Acks on one-core nodes are slower when all is well. In an hour at 1M events/s on nine pinned cores, the median was 100 ms and the p99 150 ms, where a typical p99 had been about 90.

The risk was that ingest would starve workers. At 2.5M events/s, about twice what the slowed clusters took, windows after the first 20 s were at most 3.5 s late, against 5.6 s for the old build beside it. Both fell 90 s behind.

Flat out on 16 cores, by turns, a million events cost 1.43, 1.09 and 1.46 CPU-seconds before, and 1.14, 1.15 and 1.20 after. On 4 cores it was 2.25, 1.50 and 2.33, against 1.45, 1.73 and 1.56. The old
build's two bad runs waited most for their host, so I claim no gain; in the one quiet pair the new build cost 5% and 15% more. The latest window was under 1 s in all twelve runs.

Lowered workers may make a window later after a patch. See [the check that followed](bugs-found-by-faults.md#a-check-on-one-machine).

## What failed

- **Both compilers at nice 8.** The quick compiler then fell behind, a new JVM interpreted for longer, and the cold start's backlog lasted 70 s. That run also had the next fault.
- **`ThreadPriorityPolicy=1` under root** raised the collector's concurrent threads to nice -4, above acks. `ps -L` showed it.
- **Lowering the whole pool of readers.** An independent review showed the guard's summary waiting 5 s behind large reads, so that it skipped its checks. The rows of all tenants now have their own threads.
  It also showed that without root a thread inherits a lowered value for good, so pools start their threads at once.

## Wrong guesses

- That choosing a better winner was the fix. In the one long failover where I could see it, all three candidates had been slow of late, and the lot decided.
- That nice values do not help, from three runs on noisy machines. Those runs left the node's compilers alone, and the extra requests would have eaten the gain.
