# A few logs carry many partitions

## The problem

The headline of release 0.2, 0.59 CPU-seconds for a million events, was for bare binary events, flat out, on 6 partitions.
An outside generator sent what users send, to three nodes on 16 Zen 3 cores with two versions live (medians of three
alternate runs):

| CPU-s per million, through HTTP | 200 partitions | 6 partitions |
| --- | --- | --- |
| 1M events/s, 240 bytes with `data`, large requests | 8.5 (8.4-9.0); ack p50 149 ms | 4.7 (4.3-4.8); 56 ms |
| 215,000/s, small requests, 400,000 tenants, much of it late | 48 (47-51); ack p99 missed | 25 (25-27) |

| Share of CPU, % | large requests, 200 | large requests, 6 | small requests, 6 |
| --- | --- | --- | --- |
| Log writes, syncs and Raft | 47 | 18 | 12 |
| Sockets, HTTP, routing | 17 | 28 | 34 |
| Judging and applying | 12 | 17 | 7 |
| JSON and gunzip | 4 | 10 | 14 |
| Identities | 5 | 9 | 3 |
| Workers and their feed | 7 | 8 | 8 |
| Ledger and reads | 4 | 4 | 15 |

Parking and waking threads was 9 to 13%, spread over those rows, and no method had over 5%. By reading, an HTTP event took
about 13 hand-offs between threads and 9 copies to its ack. Single runs on a busy Zen 5 machine added:

- Idle with 200 partitions: 1.0 core, and 1,150 threads a node.
- While `fdatasync` took 85 ms and the host was short of CPU, 200 partitions carried 286,000 of 1M events/s.
- A job that read `data` added 30% to the whole cost, and raw `data` text was about 60% of disk writes.
- With `data`, the Java client cost its caller 840 ns and 2.4 KB of garbage an event, against 150 ns without.
- A fixed wait of 125 ms capped a sender: 256 connections of 500 events carried 880,000/s at most.

So a user had to choose at founding between a cheap cluster and one that could grow.

## The floor

From small C programs on Zen 5, in ns an event:

| | bare binary | binary with `data` | 240-byte JSON |
| --- | --- | --- | --- |
| Receive, reply, forward | 8 | 17 | 85 |
| Parse, hash, names | 12 | 12 | 100 |
| De-duplicate, three times | 43 | 43 | 43 |
| Replicate, and write three times | 55 | 165 | 165 |
| Aggregate | 12 | 12 | 12 |
| **CPU-s per million** | **0.13** | **0.25** | **0.40** |

With 38 µs for each request and about 0.1 core for group commits, that is 0.6 for the first load above. Writing 1 MiB and
syncing it took 0.57 ns a byte when appending, and 0.22 into a file that was already written. The least ack is about 0.5 ms.

## The options

1. **One Ratis group a partition,** as before.
2. **A few Ratis groups,** each carrying many partitions.
3. **Another Raft library on one loop and one write-ahead log a node.** MicroRaft 0.9 lets a caller supply both.
4. **That loop with no consensus,** only as a floor.

A throwaway trial ran them with no state machine: three processes on four cores and one busy disk, `fdatasync` before each
ack, open loop. A cell is cores for all three, less the JIT, then commit p50/p99 in ms. They are medians of 2 to 5 windows
of 6 s, and CPU varied by about a quarter. The columns give the time between a group's entries.

| groups | 54 MB/s, 125 ms | 25 ms | 10 ms | 5 MB/s, 125 ms | 25 ms | 10 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Ratis 200 | 2.37 7/30 | overload | overload | 2.21 7/29 | 3.59 239/978 | overload |
| Ratis 12 | 0.57 9/25 | 1.34 6/136 | 2.19 5/29 | 0.26 5/17 | 0.97 4/14 | 1.96 4/21 |
| Ratis 6 | 0.44-1.07 12/35 | 0.89 4/19 | 1.46 3/26 | 0.19 4/12 | 0.73 4/22 | 1.32 2/16 |
| MicroRaft 200 | 0.50 4/32 | 0.72 5/52 | 0.97 3/61 | 0.23 2/9 | 0.38 2/13 | 0.70 2/18 |
| MicroRaft 6 | 0.33 10/34 | 0.48 21/239 | 0.57 2/73 | 0.10 6/20 | 0.30 5/31 | 0.43 2/14 |
| Floor 200 | 0.43 7/108 | 0.46 4/44 | 0.58 2/48 | 0.14 2/11 | 0.21 2/9 | 0.31 1/8 |
| Floor 6 | 0.31 9/23 | 0.47 6/45 | 0.54 5/83 | 0.07 2/7 | 0.21 2/10 | 0.34 1/8 |

| groups | idle cores | threads, GB a node | first 30 s: CPU-s (JIT) | leaders after stop; kill, s |
| --- | --- | --- | --- | --- |
| Ratis 200 | 0.37 | 1,090, 2.2 | 117 (22), saturated | 1.6-3.1; 1.8-3.8 |
| Ratis 12 | 0.07 | 114, 0.9 | 89 (30) | 1.1-1.3; 1.2-1.3 |
| Ratis 6 | 0.08 | 78, 0.6 | 72 (24) | 1.1-1.2; 1.1-1.2 |
| MicroRaft 200 | 0.03 | 26, 0.5 | 28 (7) | 1.0-2.4; 1.1-2.8 |
| MicroRaft 6 | 0.02 | 26, 0.3 | 23 (6) | 1.1-1.4; 1.0-1.1 |
| Floor 200 | 0.01 | 26, 0.2 | 17 (3) | none |

The trial flattered the shared log: it had no replay, repair, index or retention, and plain sockets stood in for Netty and TLS.

## The choice

A few Ratis groups get 60 to 90% of the saving. MicroRaft never lowers a follower's match index, so it cannot refill a wiped
follower; a leader cut off with only a learner gave a stale read; and it goes on after a state machine throws. SOFAJRaft,
jgroups-raft, Kafka's raft and Aeron Cluster were only read: each has threads for every group.

A partition is now only a number in the routing, and a log carries the partitions with its own remainder. A cluster of an
earlier release is the case of as many logs as partitions, so it needs no second code path and no migration. The change was
a few dozen lines, because all that had been done for each partition could simply be done for each log.

Its own gain, before any other change for speed: one build and one 8-core Zen 5 machine, 200 partitions, Meterline's events
at 300,000/s with no ramp, in the order run.

| logs | CPU-s per million | ack p50/p99, ms | idle cores | threads a node |
| --- | --- | --- | --- | --- |
| 3 | 7.5 | 43/72 | 0.44 | 163 |
| 6 | 9.9 | 50/81 | 0.31 | 184 |
| 3 | 9.0 | 50/113 | 0.40 | 166 |
| 6 | 10.3 | 51/82 | 0.36 | 183 |
| 200 | 20.3, and it fell 20 s behind | 19,500/20,500 | 1.33 | 1,178 |

## Wrong guesses

- **A tenant's spread should stay a share of the partitions.** With 200 partitions it would have put every tenant in three
  of six logs, and so tripled names and rows for nothing. Spread now counts logs.
- **Fewer logs would cut disk writes.** They fell only from 546 to about 470 bytes an event. The rest was the events' form.
