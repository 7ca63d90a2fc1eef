# The figures of release 0.2

These are the manual's pages on performance and scaling as they stood for release 0.2, word for word, with the worse runs and
the missed targets. In that release every partition was a Raft group of its own, and `bench` sent events with no `data`.
[Performance](../docs/performance.md) has the current figures.

## Performance

Cost and latency with three nodes on one machine. For separate machines and long runs, see scaling.

Unless a section says otherwise, the commit is `b51185d` and the machine is a 32-core AMD EPYC (Zen 5) VM with 125 GB of memory and
Java 17. Each run has 16 of its cores, which the generator shares. The load is `bench`'s: 40,000 Zipf tenants
with 4 meters, random UUIDs, 1% resent, 2% late, fsync before each ack, and two versions live. **Lateness is 15 s and the smallest
window 10 s**, so that a two-minute run has identities expiring. "Cost" is user and kernel CPU seconds of all nodes and workers for a
million events. Every run's totals were checked and exact.

### Against Flink and the baseline

```sh
bench/compare.sh 0-15 3
taskset -c 0-15 ./switchyard bench --json --via http --connections 1024
taskset -c 0-15 ./switchyard bench --json     # at the `baseline` commit, fa00774, in turn with the HTTP runs
```

| Flat out | M events/s, median | Cost, median | Each run | Times Switchyard's |
| --- | --- | --- | --- | --- |
| Switchyard | 13.2 | **0.59** | 0.59, 0.54, 0.61 | 1 |
| Switchyard through HTTP | 7.1 | 1.23 | 1.16, 1.27, 1.23 | 2.1 |
| Switchyard at `baseline` | 7.4 | 1.29 | 1.29, 1.33, 1.29 | 2.2 |
| Flink on heap, with Kafka | 3.6 | 3.11 | 3.40, 3.11, 2.92 | 5.3 |
| Flink on RocksDB, with Kafka | 1.2 | 7.84 | 7.32, 7.84, 8.02 | 13.3 |

Flink's best run against Switchyard's worst gives 4.8 on heap and 12.1 on RocksDB. [bench/README.md](../bench/README.md) lists the
comparison's biases.

**The processor matters.** On a 16-core Zen 3 VM with no cores to spare, a slightly earlier commit cost 0.98 to 1.08 through the
Java client, against 1.15 to 1.24 for release 0.1.0 in alternate runs. HTTP cost 3.95 there, 5.15 with 200 partitions and 5.97 with
small requests. Flink was not run on that machine.

### Targets

| What | Target | Measured | |
| --- | --- | --- | --- |
| Cost through the Java client | 1/4 of Flink on heap, 1/10 on RocksDB | 1/5.3 and 1/13.3 | met |
| Cost through HTTP | 3 | 1.23 flat out; 3.02 at 2M events/s with 200 partitions | met; **missed by 32% on Zen 3** |
| 2M events/s and 200 partitions on 16 cores | held | held on 4.4 cores through the Java client, and 6.0 through HTTP | met; on separate machines, **HTTP took 24** |
| From `end + grace` to `final`, at 2M events/s | p99 under 1 s | worst 153 ms; 508 ms in Meterline's runs, one of which closed an hour | met |
| Ack at 2M events/s | p99 under 250 ms | 68 ms with 6 partitions, 161 to 180 ms with 200 | met; **missed in Meterline's runs** |
| A ramp step or rollback | no gap in acks | longest gap 118 ms in a run with both, with 50 ms batches | met |
| Two versions | under 15% more CPU | at most 6% more, which is within the noise | met |
| Memory for each identity | 6 bytes | 5.3 to 5.8, growing or settled; 6 to 7.8 in stores of a million or with 15 s of lateness | met at Meterline's size |
| One tenant's window, under load | p99 under 20 ms | 4 to 9 ms; 20.1 through HTTP with 200 partitions | met; **65 to 84 ms in Meterline's runs** |
| All tenants of a window | under 1 s | worst 0.3 s for 160,000 rows; 2.3 s for 400,000 tenants | met at 40,000 tenants; **1.7 s in one Meterline run** |
| A tenant's month of hours | under 100 ms | median 18 ms, p99 28 ms, worst 99 ms, [under 2M events/s](ledger-reads.md) | met |
| A worker catching up | 20 times a partition's 10,000 events/s | over 9M events/s for each partition | met |

### Other loads

`switchyard bench --windows 10s,20s --rate 2000000 --reads 40` and the options below, open loop. One run each, with about 8
windows. Times are in milliseconds.

| Options | M events/s | Cost | Cores | Ack median | Ack p99 | Longest gap | Final, worst | One tenant, p99 | All tenants, worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| none | 1.98 | 1.03 | 2.0 | 41 | 68 | 138 | 49 | 6 | 258 |
| `--tls` | 1.98 | 0.91 | 1.8 | 41 | 66 | 73 | 40 | 5 | 247 |
| `--huge 30` | 1.98 | 0.85 | 1.7 | 46 | 64 | 69 | 40 | 4 | 262 |
| `--late 30` | 1.98 | 0.95 | 1.9 | 42 | 66 | 58 | 69 | 9 | 231 |
| `--burst 3 --seconds 41` | 2.27 | 0.94 | 2.1 | 44 | 69 | 67 | 50 | 6 | 280 |
| `--tenants 400000` | 1.98 | 1.48 | 2.9 | 44 | 88 | 156 | 92 | 64 | 2,341 |
| `--kill` | 1.98 | 0.93 | 1.8 | 42 | 887 | 1,270 | 43 | 8 | 302 |
| `--partitions 200 --warm-up 45s` | 1.98 | 2.21 | 4.4 | 136 | 161 | 66 | 153 | 9 | 283 |
| `--via http --connections 1024` | 1.98 | 1.59 | 3.2 | 48 | 75 | 74 | 43 | 6 | 272 |
| The last two together | 1.98 | 3.02 | 6.0 | 142 | 180 | 86 | 153 | 20 | 271 |
| `--via http --connections 4000 --batch 1-100` | 1.98 | 2.19 | 4.3 | 59 | 94 | 37 | 42 | 9 | 254 |

At a set rate an event costs more than flat out, because log entries, commits and reads take the same whatever the rate.

#### Catching up

Under `load --rate 2020000` on 6 partitions, all workers were frozen for 12.5 s, three times. The 10 s window that they had missed, with
3.3 million events a partition, was final 0.28 to 0.35 s after they woke.

### Under faults

All at `1f8578d` on separate VMs, by [one plan of faults](headroom/plan-of-faults.md), run once. The VMs' speed varies by a factor of two or more, and traffic goes through tunnels that use their cores.

- **Meterline**: its full load and settings on six 3-core machines for 30 minutes, with full identities and a ramp. Four
  machines were killed and three frozen, one at a time, for 15 s.
- **One-core machines**: three clusters of nine, 24 minutes each. `switchyard chaos --url --commands all` ran beside `switchyard load`, at
  400,000 events/s with and without ledger shards, and at 1M. The faults were power loss, freezes, cuts, delay, slow, full, old and empty disks, clock
  steps and a destroyed machine. At 1M, the old disk was skipped.

No event of 6.2 billion was lost or counted twice, and no read was wrong or went backward. A gap is the worst second's ack p99, from a Java client with about 256 MiB of memory.

| One node is killed or frozen | Target | Meterline | One core, 400,000/s | One core, 1M/s |
| --- | --- | --- | --- | --- |
| Gap in acks | under 3 s | 2.0 to 2.3 s | at most 2.5 s in 25 cases; **24 s** once, while another node was still being rebuilt | under 3 s in 7 cases; **3.1 to 7.8 s** in four; **49 s** in an earlier backlog |
| Lateness of a window, unless a job was broken | 5 s | at most 2.4 s | at most 3.1 s in 21 cases; **5.8 s** twice, and that **24 s** | at most 3.9 s in 6 cases; **5.1 to 16 s** in six |
| From a restart until it has caught up and votes | 30 s | 16 to 28 s | 11 to 27 s in 8 cases; **33 to 67 s** in four | 19 to 28 s in 3 cases; **38 to 94 s** in three |
| From a restart until it is `current` | | 41 to 79 s | 13 to 72 s | 23 to 94 s |

| Other cases, on one-core machines | Measured |
| --- | --- |
| False elections, with a target of none in an hour | In 63 minutes at 1M events/s, **three groups** held elections, when one node fell silent for about 4 s with no fault inflicted. The cause is unknown, and acks waited 5.9 s. |
| A new cluster is given its full load at once | gaps of 3 to 14 s |
| A full or one-way cut | a gap of at most 2.5 s |
| An empty or old disk, until current | 39 to 197 s |
| A full disk | a gap of 2.0 to 3.5 s |
| A disk at 20 operations a second | a gap of 2.5 to 5.2 s |
| One node with 15% loss and 200 to 300 ms of delay | a gap of 3.2 to 6.6 s |
| Power lost on all nine | no acks for 27 to 51 s; windows up to 53 s late; **26 to 141 s** until a node has caught up |
| Several times the load that it can take, from 3,000 TLS senders, on three nodes of one machine, at an earlier commit | 429s, windows final within 1.7 s, under 2.6 GB a node, a rollback taken in 2.5 s |

The targets need spare CPU, and more than one core to restart in time. A one-core node spends about 10 s on its JVM's start, and then shares that core between compiling, catching up and
clients. The cluster at 1M events/s had little to spare, and several of its nodes were low on disk or memory.

### Where the CPU goes

Flat out, after 2 minutes. Workers take 13% of the cost. The table divides the nodes' 87%, from async-profiler.

| Share | What |
| --- | --- |
| 33% | Identities: cache misses in the index, and sorting and writing its files, on three replicas |
| 19% | Judging events on the leader: parsing, hashing and numbering names |
| 19% | The log: writes, syncs, snapshots and Ratis's threads |
| 12% | Sockets |
| 8% | Applying entries, which is mostly followers hashing identities |
| 4% | Garbage collection |
| 2% | The ledger, and the verifier's reads |
| 2% | Passing entries to workers |
| 2% | The JIT compiler and the rest |

### Sizing

These are fitted to the runs above, for the whole cluster. Double the cores for older processors, and leave room for the loss of
one machine. Memory usually decides: Meterline keeps 4 cores busy and needs 70 GB.

| Resource | Allow |
| --- | --- |
| Cores | 1, plus 0.5 for each million events/s through the Java client or 1.2 through HTTP, plus 1.4 for each 100 partitions |
| Memory for identities | 3 × events/s × (lateness + 30 s) × 6 bytes, on the machines that remain after one fails. At 2M events/s and 15 minutes, that is 33 GB, and the fullest node has about 5% more than the mean. Past a node's limit, events are refused. |
| Other memory | On each node, the heap, 1 GiB and a sixth of the machine. The heap is 30% of the machine unless you set `-Xmx`; Meterline ran with 1.5 GB. |
| Disk writes | 3 × 40 bytes an event: 27 in the log and 12 for its identity. Text ids and extra `data` add their length to the log. |
| Disk space | The log's part for as long as it is retained, and the identity's for lateness |
| Partitions | Two for each node that you expect to have. One takes about a million events a second, and more of them cost more. |

| System property, in `SWITCHYARD_JAVA_OPTS` | Default | Effect |
| --- | --- | --- |
| `switchyard.leastLingerMs`, `switchyard.mostLingerMs` | 50, 125 | The least time between two log entries of a partition. Less gives quicker acks for [more CPU](batch-delay.md). |
| `switchyard.entriesPerSecond` | 20 for each core, up to 200 | What a node's leaders share, which sets that time between those bounds |

On a busy core, acks come first: a node's compilers run at nice 4, its workers' at 6, and reads of all tenants at 8. That needs no
privilege. The JVM sets absolute values, so weigh a node against other programs with systemd's `CPUWeight=`, not with `nice`. It also keeps
the JVM's own warnings off; `-XX:+PrintWarnings` shows them.

Keep transparent huge pages at `madvise` or `always`.

## Scaling

Long runs, and measurements on separate machines. For cost on one machine and a sizing guide, see performance.

The separate machines are AMD EPYC VMs with 4 GiB a core, joined by tunnels that use their own cores, and their speeds vary. Each
figure is from one run, without TLS. Every total in the tables was checked and exact.

### Meterline in full

2M events/s, 200 partitions, `1m,1h` windows, 15 minutes of lateness and 40,000 tenants. During a guarded ramp, the machine that led
the ledger was destroyed, and the ramp was then rolled back.

```sh
switchyard init NODES... --no-tls --partitions 200 --retain-log 0
switchyard deploy v2 --set scale=1000
switchyard load --rate 2020000 --for 30m &      # 1% are resends
switchyard ramp start v2 --over 12m --allow-diff
```

| | Java client | HTTP | Target |
| --- | --- | --- | --- |
| Machines, commit | 5 of 3 cores with `-Xmx1500m`, `d928147` | 8 of 3 cores, `46f3a45` | 16 cores |
| Accepted | 3.60 billion in 30 minutes | 3.48 billion in 29 | |
| Cores busy in nodes and workers | 4.2 | 6.7, or 12 with the tunnels and the rest of the system | |
| Time to final, median and worst | 206 ms, 508 ms | 193 ms, 467 ms, with an hour among them | p99 under 1 s |
| Ack, median | 154 ms | 163 ms | |
| Ack p99 in most half-minutes, before the loss | 175 to 270 ms for 12 minutes, then **270 to 580** | 200 to **260** ms | under 250 ms |
| The same afterwards | **330 to 710 ms**, once there were five machines again | **450 to 900 ms** | |
| When the machine was destroyed | ack p99 1.5 s | no acks for 1.5 s | under 3 s |
| One tenant's window, p99 | **65 ms** | **84 ms** | under 20 ms |
| All tenants, p99 | 0.67 s | **1.66 s** | under 1 s |
| Memory for each identity | 5.4 to 5.5 bytes | 5.4 to 5.5 bytes | 6 |
| Each node | 9.5 GB of memory, 14 GB of disk | 9.5 GB, 11 GB | |

Memory sets the size, not CPU. **Five 12 GB machines have no room to lose one.** Once the other four had rebuilt its replicas, one of them
was at its limit. For the 5 minutes until a fifth machine came back, ingest ran up to 14 s behind, with
gaps of up to 9.6 s. Windows stayed on time. Today's limit is 10% lower than in that run, so allow six such machines.

Through HTTP, the five machines carried 1.9M events/s and fell behind. The tunnels and the system took about a quarter of their cores.
The cause of the slower acks late in each run has not been found; disk reads and garbage collection were both small.

### A whole hour, sealed

Three nodes on one busy 32-core machine, with the default windows and lateness, `--retain-log 3m` and commit `86e1fe9`.
`load --rate 100000 --for 78m --early 0.1 --skew 2s` sent 100,000 events/s for 40,000 tenants, of which 1% were resends,
through `ramp start v2 --over 1h`. The hour that opened at the 5% step sealed exact, with 160,000 rows: 330,946,740 events
under `v1` and 17,388,018 under `v2`. None of 21,000 checked reads was wrong. From the 32nd minute to the end of the load,
each node's memory stayed within 3%, at 3.0 to 3.4 GB.

### From 3 to 940 machines

One-core machines, each with 20,000 events/s, 400 tenants and 2 partitions: the ratios of 20M events/s and 400,000 tenants
on 1,000 machines. Windows are `15s,1m` and lateness 2 minutes. Up to 200 machines, the commit is `268e06f`, and each run had 90 s of
warm-up and then 150 s through a step to 50%. The last column is from `3f08497`, with the whole load of 1,000 machines, and its acks
include a cold start. Its shares of a core are those of the leader's thread alone.

```sh
switchyard init NODES... --no-tls --windows 15s,1m --lateness 2m --retain-log 0
switchyard load --rate $((20200 * N)) --tenants $((400 * N)) --for 150s      # in parts: 4 at 200 machines, 16 at 940
```

![CPU for each machine and time to final, by cluster size](release-0.2-figures/scaling.svg)

| Machines | 3 | 12 | 48 | 200 | 940 |
| --- | --- | --- | --- | --- | --- |
| Events/s held | 60,000 | 240,000 | 960,000 | 4,000,000 | 20,000,000 |
| Ledger shards | 1 | 1 | 1 | 20 | 100 |
| Cores used on each, mean | 0.115 | 0.094 | 0.099 | 0.101 | 0.129 |
| Time to final, median and worst, s | 0.04, 0.05 | 0.03, 0.03 | 0.07, 0.09 | 0.10, 0.13 | 0.44, 1.13 |
| Ack, median and p99, ms | 41, 67 | 49, 76 | 52, 107 | 113, 246 | 155, 3,300 |
| Control's threads on the busiest node, share of a core | 0.2% | 0.2% | 0.3% | 0.6% | 2.4% |
| The ledger's threads on the busiest node | 0.4% | 0.5% | 1.7% | 1.1% | 2.4% |
| Nodes that took HTTP, at 10,000 events/s each in requests of 100 | 3 | 8 | 8 | 64 | 128 |
| Their ack, median and p99, ms | 44, 82 | 52, 169 | 79, 315 | 195, 792 | **not held** |

From 12 to 200 machines, each machine holds the same load, and does 7% fewer events for each CPU-second. At 940 it does 22% fewer.
There, 4.2 billion events were exact, and a power cut at control's leader stopped acks for 1.3 s. The curve is at a set rate: no run
shows the most that a large cluster can take.

### Where it stops

- **HTTP is not shown to hold at 1,000 machines.** A request of mixed tenants goes to dozens of leaders, and at 940 machines 128 nodes
  carried only 0.83M of 1.28M events/s. Above 256 nodes, events now go through [relays](relay.md). Forced on at 200
  machines, they cut the median ack from 195 to 145 ms. They have not run on more.
- **Every node polls control once a second.** That took 2.4% of a core at 940.
- **The ledger's shards are fixed at founding.** With a single group, 200 machines took up to 4.5 s to turn a window final.
