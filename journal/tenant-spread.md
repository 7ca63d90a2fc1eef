# Over how many partitions a tenant spreads

## The problem

If a tenant's name alone picks its partition, a tenant with 30% of the events loads one leader with all of them. If its
events spread over several, each of those partitions defines the tenant's names in its log, keeps cells for them in every
worker, and sends the ledger rows for them. The first default was 4 ways for every cluster, chosen without a measurement.

## Measured

`switchyard bench --windows 10s,20s --spread N`, flat out, on 8-core AMD EPYC VMs, one run each. A group of rows ran one
after another on one VM. Even so the VM's speed drifted, which the generator's own cost shows, so the last column is the
fairer one.

| load | partitions | spread | M events/s | CPU-s per million | workers' part | cluster ÷ generator |
| --- | --- | --- | --- | --- | --- | --- |
| Zipf | 6 | 1 | 4.63 | 1.20 | 0.147 | 3.11 |
| Zipf | 6 | 4 | 4.43 | 1.27 | 0.177 | 3.18 |
| `--huge 30` | 6 | 1 | 3.82 | 1.41 | 0.170 | 3.66 |
| `--huge 30` | 6 | 2 | 4.35 | 1.25 | 0.169 | 3.45 |
| `--huge 30` | 6 | 4 | 4.43 | 1.26 | 0.182 | 3.70 |
| `--huge 30` | 24 | 1 | 3.03 | 1.80 | 0.214 | 3.95 |
| `--huge 30` | 24 | 2 | 3.32 | 1.77 | 0.207 | 3.88 |
| `--huge 30` | 24 | 4 | 3.21 | 1.84 | 0.233 | 4.02 |

The first two rows are from a later build than the others.

With the huge tenant and no spreading, the median ack took 214 ms on 6 partitions and 236 ms on 24, against 91 to 140 ms
with it: that tenant's leader was the limit, with over a million events a second.

## Chosen

Partitions ÷ 12, from 1 to 4. Spreading costs a few percent, and a fifth more in the workers. It pays only when one tenant
comes near what one partition can take, or would make one machine of many far busier than the rest. On three nodes, every
node holds every partition anyway. The setting is fixed at founding, so a cluster with 48 partitions or more, which
expects to grow, gets 4.

## A wrong guess

Runs on different VMs gave 1.54 without spreading against 1.93 to 2.27 with it, and later 1.62 against 2.58, and the
default was changed on that evidence. Nearly all of the difference was the VMs. On one VM it is 2 to 6%, which is close to
the noise, so this is a weak preference.

## A spread that grows

[On separate machines](growth-measured.md), a cluster grown from 3 to 48 held less than one founded with 48. Its spread had stayed 1. Among 40,000 Zipf tenants the largest sends 9% of
all events, so by arithmetic its log then carries 5.2 times the mean, against 2.0 with four ways.

| Option | Verdict, by reasoning |
| --- | --- |
| Raise the spread in an epoch | An identity would move to a log that has never seen it, and a resend would count twice. |
| Four logs from the start | The cost above, for every small cluster, which gains nothing. |
| Four partitions from the start, which lie in one log | Chosen. An identity's partition never changes, and a split already passes identities on. |

With three founders a tenant's partitions are 12 apart. A log is the partition modulo the number of logs, so they share one of 3, 6 or 12 logs, and lie in two of 24 and four
of 48: just what founders of those sizes get. While they share a log, the id is not hashed, so a small cluster pays one remainder more for an event. That was not timed.

`GrowthTest` takes real processes through a split that spreads every tenant, with resends and a kill. A cluster of an earlier release keeps its spread.

**What else a grown cluster lacks.** Against simulated nodes, clusters grown to 12 and 48 end with replicas and leaders as even as founded ones, and with control and the
ledger on different nodes. Between doublings some nodes still lead nothing, and the ledger keeps one shard. That is also the founders' default up to 200 logs, and three
founders can grow to 192.
