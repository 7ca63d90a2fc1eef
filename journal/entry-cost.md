# What is paid for each entry

## The problem

With [a beat of 10 ms](quick-beat.md), three logs write over 300 entries a second at any load. That cost 1.4 to 1.8 cores at 1,000 events a second, and the ack p99 at 1M/s was 30 to 40 ms.
The targets were 0.4 cores and 20 ms. **Both are still missed,** except the 20 ms at low rates.

Figures are single runs of `bench --seconds 10 --windows 10s --warm-up 10s --ramp step`, with every total exact. **A** is twenty cores of a crowded AMD EPYC VM, and **B** 32 idle ones of another.
Even B's speed varied by 30% between runs, so most comparisons ran at the same moment, with [`side-by-side.py`](entry-cost/side-by-side.py). Those share a disk, and their waits say little.

| Before, on B: ms of CPU a second / wake-ups, three nodes 35 s old | 1,000/s | 1M/s |
| --- | --- | --- |
| Loops for peers | 401 / 4,847 | 697 / 4,887 |
| Compilers | 306 | 468 |
| Log writers | 204 / 4,576 | 290 / 4,815 |
| Judging, packing and appending | 144 / 827 | 587 / 1,748 |
| Ratis: committing and applying | 142 / 1,092 | 198 / 1,170 |
| Loops for senders | 128 / 1,015 | 902 / 1,533 |
| 200 reads a second | 119 / 603 | 125 / 619 |
| All, with workers | 1,602 / 14,317 | 3,837 / 16,941 |

## Each change

| Change | Its own gain | Its cost |
| --- | --- | --- |
| The thread that has a frame writes it, and a link has one timer. Measured with one loop for peers in place of three. | A, 1,000/s: those loops from 265 ms to 158, and the whole path from 676 to 603 | TLS, bursts and frames over 512 KiB gain nothing. |
| An entry's code is optimized after 800 calls, not 5,000 | B, for all code, 45 s old: 1.78 cores to 1.40 at 1,000/s, and nodes from 4.02 to 3.11 at 1M/s. **A warm cluster gains nothing.** | For all code, a start cost 43% more CPU. For six packages, as built, and with the next row, 8%. That form gains less: see the totals. |
| Three compiler threads for a node, and cheaper profiling | B, with four threads, 1M/s: nodes from 3.49 and 3.32 to 3.20 and 3.17, and a cold start's p99 from 3.1 s to 0.9 | Not measured on two or three cores |
| Identity files are synced a MiB at a time, with rests, by one thread a node | Not measured alone. Before, a trace on A had 200 ms of slow answers every 5 s. After, one on B had a p99 of 10 ms at the leader, and 24 for acks. | A bookmark's sync may queue for up to 4.5 s. |
| Two compiler threads for a worker | `WorkerCost` with 32 processors: the first 10 s of a jar from 5.8 CPU-s to 3.5 | |
| Cheaper profiling and compiling for a worker | The same, from 2.8 to 2.0. In a crowded run three jobs gained 15 to 35%, and this one nothing. | Later, 137 ns an event against 131 |
| A worker's heap never shrinks | Not measured | It keeps its memory. |

| On B, with packing at the gateway and other changes too | 31523193 | 314a77e6 |
| --- | --- | --- |
| 1M/s, alone: cost with one version; with two | 4.55; 4.90 | 3.37; 3.33, on a machine a tenth quicker |
| Its ack p50 / p99 / p99.9, ms | 16 / 41 / 67 | 13.5 / 25 / 39 |
| 2M/s, alone | | 2.28; 2.45, and 15 / 27 / 44 |
| 1M/s after two minutes, no ramp, side by side | 3.21; 3.27 | 2.98; 2.75 |
| One event a request, side by side | 146; 135 | 124; 109 |
| 1,000/s, cores, about 30 and 50 s old, side by side; p99 17 ms in both | 1.90; 1.37 | 1.40; 1.25 |
| The same after two minutes | | 1.06; 0.97 |

## How the stalls were found

[A trace](entry-cost/trace.patch) timed every sync, commit and answer, and [`stalls.py`](entry-cost/stalls.py) says what the slowest answers met. They gathered after each fifth second, when all nine replicas
wrote 20 MB of identities, and syncs took 10 to 25 ms. Syncing those files as they were written had not helped, since nine writers still filled the disk's queue.

Writing them slowly was the first plan. But a leader can take a new screen only while few identities wait for their file. So the file goes to the page cache at once, and only its sync is spread.
A failed piece counts as damage, since no later sync would report it.

What is left of the tail is mixed: young pauses of 5 ms for 1% of the time, syncs with a p99 of 5 ms, and now and then one apply of 30 ms. On A, pauses of 30 to 100 ms still come when the old generation touches new memory.

## The floor, and fewer logs

Over half of what an entry now costs is the kernel's: three syncs, eight messages and their wake-ups. That alone is over 0.4 cores with three logs. And an event waits up to 10 ms, and then takes about 8 more with no stall at all.
So both targets need fewer entries for each beat.

| On B | Cores at 1,000/s | Nodes' cost at 1M/s | Ack p50 / p99 / p99.9 at 1M/s |
| --- | --- | --- | --- |
| Three logs | 1.25 | 2.64 | 13.5 / 24 / 31 |
| `--logs 1` | 0.75 | 2.11 | 14 / 25 / 39 |
| `--logs 1`, with a beat of 5 ms | | 2.27 | **9 / 17.5 / 25** |
| Three logs, with 5 ms, on a starved host | | 4.01 | 13 / 49 / 76 |

**One log with a quicker beat is both cheaper and quicker at 1M/s.** It is not the default, because a cluster could not yet leave it in time:

- Logs only double, so three nodes would lead one, two or four.
- A split needs 20 busy seconds and six cores a node, and is refused above 70% of the CPU. Small nodes would keep one leader for good.
- A split is refused once identities fill 44% of their room, and nothing asks for one before. One log keeps a day of 133,000 events a second, and three of 228,000.

A split into three, asked for by small nodes at once and by the forecast of identities, would remove those. It was not built.

## Tried, and not kept

| Option | Result |
| --- | --- |
| [The third copy every 55 ms](entry-cost/lazy-third-copy.patch), or at once if a commit is late | A, 1,000/s: the path from 603 ms to 567, with its timer. B, 1M/s: a quarter fewer syncs, and a p99 of 26. Too little for leaving accepted events on only two disks as a rule. |
| Lower thresholds with a lower count for inlining | Compilers took 506 ms a second, against 210 and 224. |
| The quick compiler alone | 1,000/s: 1.48 cores, against 1.40 with early optimizing |
| The parallel or serial collector, a fixed young generation, fewer collector threads, a touched heap | 0 to 9% of the nodes' cost, and pauses of 5 to 8 ms in all |
| Counting commits on the applier's thread | Reasoned only. It saves about 1%, but Ratis can wait for that thread under the lock that counting needs. |

## Wrong guesses

- That a new worker was dear because its job's threads fought over the compiler's counters. Holding those threads back changed nothing. The missing core was in compiler threads, which end when idle and so escaped the table of threads.
- That nothing else would grow as commits got quicker. At 1,000/s the log writers now wake a seventh more often. Probably more rounds skip the beat, as they do for senders that seem to wait for their answers. That was not checked.
