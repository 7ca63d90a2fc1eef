# The figures of releases 0.3 and 0.4

As release 0.4's manual gave them. `bench` then read 20 tenants a second, and its small senders were [too tidy](honest-bench.md).

"Cost" is the CPU seconds of all nodes and workers for a million events, with three replicas and fsync before each ack.
The loads are [`bench`'s](../docs/testing.md#bench), with **15 s of lateness and windows of 10 s and 20 s**. A run fills little of [`--remember`](../docs/deploy.md#sizing).
The compiler's options are tuned for Java 17; later versions run with their defaults.

Figures are from release 0.3 unless another is named. Releases ran in turn on AMD EPYC VMs with Java 17, and shared their cores with the generator. A figure is the median of three runs, with the range in brackets.
Every run that finished was exact. Missed targets are in bold. [The journal](real-traffic.md) has each run and its commit.

## Meterline's load

JSON events through HTTP, on 200 partitions, while a job from a jar ramps under its guard. The machine has 32 Zen 3 cores.

```sh
./switchyard bench --windows 10s,20s --seconds 20     # add --rate 2000000, or --nodes-of OTHER/switchyard
```

| | 0.2, 1M events/s | 0.3, 1M events/s | 0.3, 2M events/s | Target |
| --- | --- | --- | --- | --- |
| Cost | 12.9 (12.5-18.4) | 2.50 (2.48-2.55) | 2.14 (2.09-2.25) | |
| Times cheaper than 0.2 | | **5.1** | **5.1** | 6 |
| Ack p99, ms | 17,711 (15,270-23,151) | 99 (97-140) | **463** (366-694) | 100 |
| Time to final, worst, ms | 739 (317-2,566) | 100 (95-141) | **684** (511-800) | 500 |
| One tenant's read p99, ms | 211 (192-347) | 15 (14-32) | **20.5** (18-21) | 20 |
| Disk writes, bytes an event | 469 (467-483) | 174 (169-178) | 164 (162-167) | 180 |
| Cores just after the load ends | 1.37 (1.17-1.39) | **0.21** (0.17-0.22) | **0.17** (0.16-0.25) | 0.1 |
| Most threads of a node | 1,252 | 129 | 131 | 100 when idle; [one idle run](log-cost.md) had 97 |

The host was short of CPU for release 0.2. On a quieter one it cost 11.7, which makes the gain 4.7, and its ack p99 was 1 to 6 s. At 2M it ran once, with no guard, cost 11.0 and carried 1.3M events/s.

| On another machine of 32 cores | 0.3 | 0.4 |
| --- | --- | --- |
| A whole run at 1M events/s, CPU-seconds | 581 (580-599) | 591 (545-593) |
| Ack p99, ms | 101 (96-102) | 101 (94-103) |
| Time to final, worst, ms | 110 (110-124) | 107 (103-118) |
| Kafka source, 1.2M events, 24 partitions, 2 GiB of heap | 4.6 s (4.3-6.9), 15.0 CPU-seconds | 6.3 s (6.0-6.4), 17.7 |
| `send`, as many | 3.8 s (3.2-5.1) | 4.0 s (3.6-4.2) |

Flink on heap with three Kafka brokers cost 9.5 (9.4-12.4) for the same events and meters. That is **3.8 times** as much as 0.3 at 1M, and the target was 5. See the [commands and biases](../bench/README.md).
[A C program](floor/floor.c) that handles no requests and checks nothing puts the floor at 0.16.

## Other loads

These ran side by side on the same kind of machine, with `--job stock`. Release 0.2 fell far behind on all three, which raises its cost, so the ratios are generous.

| `bench` options | Cores | Cost, 0.2 | Cost, 0.3 | Times cheaper (target) | Ack p99, ms | Final, worst, ms | Read p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--load small-senders` | 14 | no run finished | 8.1 (8.0-8.6) | unknown (5) | 82 (79-85) | 114 (113-121) | 16 (16-16) |
| `--load huge-tenant` | 9 | 49 (42-60) | 5.4 (4.3-5.5) | 9 (5) | **170** (108-185) | 106 (102-208) | 14 (14-15) |
| `--via client --rate 300000` | 9 | 18.1; one run finished | 3.7 (3.6-3.8) | 4.9 (4) | 75 (72-77) | 104 (99-104) | 15 (15-16) |

| On 8 cores | Cost | Compared with | Result | Target |
| --- | --- | --- | --- | --- |
| `--load bare`, flat out | 1.16 (1.07-1.16) | 0.2: 1.12 (1.10-1.15) | **no cheaper**, and 3.8M events/s against 4.8M | 1.5 times cheaper |
| A job that reads two `data` fields, 500,000/s | 3.48 (3.25-3.68) | the stock job: 3.31 (3.30-3.35) | 5% more | under 10% |
| A guarded ramp, 500,000/s | 3.62 (3.25-3.67) | none: 3.34 (3.11-3.85) | 8% more, and a read p99 of **24 ms** | under 15% |

| One or two runs of earlier 0.3 builds | Measured | Target |
| --- | --- | --- |
| [Adding an event with `data`](client-data.md) in the Java client, without `send` | 150 ns with `EventData`, **317 to 507** with `UsageEvent`; no garbage | 250 ns |
| [Memory for an identity](identity-cost.md), three replicas, in a benchmark of the store | 9.3 to 10.4 bytes | 11 |
| [Syncs 50 ms slower](log-cost.md) | 1M events/s, with an ack p99 of 381 ms | the same rate |

A month of 40,000 tenants [exports](ledger-reads/MonthOfHours.java) in about 15 s, with a heap of 256 MB. One ledger group takes 1.4 million rows in 0.6 s, so found a cluster with
`--ledger-shards 3` if it will make several million in 15 s.

## Under faults

At 2M events/s on six three-core machines, a kill [stopped acks](check-of-promises.md#delays) for up to 1.4 s and a freeze for 1.6 s. No window was over 1 s late, and a restarted
node voted within 9 s. The Java client then took up to 17 s of backlog. **Nine one-core machines at 400,000 events/s miss these limits widely:** over half of their faults stopped acks for over 3 s,
and after a slow disk or a loss of all power they took minutes to recover. That is worse than release 0.2. Give a node three cores if you can.
