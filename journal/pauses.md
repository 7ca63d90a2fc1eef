# Collector pauses

## The problem

Pauses of 10 to 80 ms held up reads and acks. What was copied was Ratis's cache of log entries: with 200 partitions a node's heap
held 1.1 to 2.4 GB of them. On one-core machines the JVM also chose the serial collector, with full collections of 45 to 90 ms at a heap of only 200 MB.

## Collectors

`bench --windows 10s,20s` on 8 cores of a busy machine, one run each, while entries were still cached. Pauses are of all three nodes,
after their first 25 s. The generator's cost, which should be constant, shows how slow the machine was.

| Collector | Load | Cost | Generator | Pauses: median, longest, ms | One tenant, p99 |
| --- | --- | --- | --- | --- | --- |
| G1 | 2M/s | 0.90 | 0.28 | 4.2, 65 | 16 |
| G1, tenured at once, 256 MB young | 2M/s | 0.88 | 0.26 | 3.6, 24 | 17 |
| ZGC | 2M/s | 0.95 | 0.28 | 0.0, 0.1 | 13 |
| Shenandoah | 2M/s | 0.97 | 0.29 | 0.1, 0.5 | 14 |
| G1, tenured at once, 10 ms goal | flat out | 0.53 | 0.19 | 4.6, 31 | 64 |
| ZGC | flat out | 0.57 | 0.21 | 0.0, 0.2 | 39 |
| Shenandoah | flat out | 0.62 | 0.20 | 0.1, 6 | 51 |
| G1 | 2M/s, 200 partitions | 1.72 | 0.32 | 14, 98 | 130 |
| ZGC | the same | 2.27 | 0.37 | 0.0, 0.1 | 287 |
| Shenandoah | the same | fell behind | 0.53 | 0.3, 12 | 439 |

G1 stayed. The concurrent collectors end the pauses, but cost 5 to 18% more, and did worse where pauses hurt most. ZGC is the one
to try where cores are to spare: `SWITCHYARD_JAVA_OPTS=-XX:+UseZGC`. The real cure was to keep no entries on the heap.

## Wrong guesses

- **A pause goal of 10 ms.** It looked good with 6 partitions. With 200, a pause has thousands of threads and all requests in flight to
  scan, whatever the young generation's size. G1 missed the goal, shrank that generation to its least, and paused 444 times
  for 12.5 s in all. A somewhat shorter run without the goal paused 68 times for 1.1 s, with a median of 11 ms.
- **8 MB regions**, so that a 1 MB entry is an ordinary object: no gain flat out, and 84 pauses instead of 29 at 2M events/s.

## Class-data sharing

An archive of a node's classes took `up` on three cores from 5.4 and 5.7 s to 4.5 and 4.6 s. It is 36 MB, and fits only the JDK build and the jars
that made it, so each machine would have to make its own in a trial run. A second was not worth that. [Later it was built](node-start.md). A patched lane
instead keeps its old worker until the new one has started.

## Tried again with few logs

Each node of one cluster had its own options, under small senders.

| Option | Pauses after the first 45 s: number, sum in ms, longest |
| --- | --- |
| As it is | 34, 324, 29 |
| `GCTimeRatio=99` | 26, 342, 41 |
| `MaxTenuringThreshold=0` | 57, 613, 44 |

With two collector threads, a goal of 30 ms promoted more and paused for up to 145 ms, and a first heap of 1 GiB for up to 210 ms. The long pauses did not follow the bytes
copied. While the old generation grew, 10 MB took 40 to 145 ms, and later 25 MB took 10. It is these VMs' first touch of a page. With a heap that was touched at the start,
12 nodes had no pause over 50 ms in four minutes, against 23, and 48 nodes had 6 against 173. That adds over 1.5 s a GB to every start there, so it is not the default.
