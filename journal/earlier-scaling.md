# What earlier releases carried on separate machines

These runs have not been repeated with 0.5, and each sender had a distribution of tenants of its own. The machines and the load are those of
[scaling](../docs/scaling.md), which has the present figures.

## Growing under load

From 3 to 12 machines at 90,000 events/s, the logs had split twice and spread after about 60 s, and from 12 to 48 at 360,000 after 80 s. The worst ack p99 of any 10 s was 1.8 and 2.3 s, apart from a cold start.
The logs held only a few minutes of identities.

## 960 machines

The target is 20M events/s for 400,000 tenants, half through HTTP, with ack p99 under 500 ms and windows final within 1 s. **It was missed: no rate
had a p99 under 500 ms.** Nearly all machines have one core. The commit is `d273e08`.

| Sent | Carried | Ack median | Ack p99 | Latest window |
| --- | --- | --- | --- | --- |
| Half through HTTP, to every node | 20M/s offered, 14.6M/s at most | falling behind | | 5.3 s |
| Half through HTTP, to 192 nodes | 5M/s | 0.7 to 1.2 s | 1.6 to 3.7 s | 1.6 s |
| The same | 10M/s | 1.0 to 1.3 s | 2.3 to 2.6 s | 1.6 s |
| Java client alone | 10M/s | 0.35 s | 1.7 s | 0.7 s |
| The same | 20M/s offered, 18.8M/s | falling behind | | 0.7 s |

Each row lasted under a minute. One machine was destroyed at 5M/s: acks stopped for at most 1.6 s, and its replicas were rebuilt after a minute.
All 2.6 billion events were exact. Calls to hundreds of peers [took over a third of such a machine](thousand-machines.md) at any rate.
Against 1,000 mock nodes, a gateway or a Java client [now calls 32](grid.md), and connects to 104.

## Meterline in full

The target is 2M JSON events/s through HTTP on 16 cores, with ack p99 under 250 ms and one tenant's read p99 under 20 ms. **The rate is carried only
when the tunnels have other cores, and acks and reads miss their limits.** The runs have the default windows and lateness, `--retain-log 0`, `-Xmx1500m` and a guarded
`ramp start v2 --over 20m`. The ledger's leader is destroyed after 19 minutes, and the ramp is rolled back after 21.
[The journal](check-of-promises.md#meterline-in-full) has every run.

| Machines | Result |
| --- | --- |
| 8 of 2 cores | They carry about 1.05M events/s, and the tunnels take half of their CPU. At 800,000/s, in the median second, ack p99 was 116 to 147 ms and read p99 17 to 31 ms. |
| 8 nodes confined to 2 cores each, with 16 GiB | 2M/s for 26 minutes, all exact. In the median second, ack p99 was 147 to 202 ms and read p99 22 to 40 ms. The loss stopped acks for 1.4 s. Over the whole run, with its cold start and the loss, **ack p99 was 1.4 to 2.8 s** and read p99 61 to 75 ms. |
