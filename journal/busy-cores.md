# Leaders on busy cores

## The problem

On nine one-core machines, handing a leader back to a restarted node held acks for 3.3 to 4.5 s, which is longer than losing the node had.
Nobody had a profile of that moment. So I sampled every thread's run time and wait time twice a second, beside a profile with timestamps.

The ack path is one thread, `partitions`. The kernel shares a core equally between runnable threads, and at a handover there were ten: two compilers of the node,
a worker's job thread and its two compilers, the ledger, and the sockets and logs. So that thread got a tenth of the core. It needed all of that, because
a JVM that has never led judges an event in about 3 µs, against 0.37 µs once warm. It therefore only kept pace, and the second of backlog from the handover grew.

The same sampling showed three more things.

- **One slow machine held up the whole cluster.** One VM was about half as fast as its peers, held a ledger replica, and led up to four partitions. Acks took 10 to 26 s for
  minutes, while other nodes were 45% idle. The balancer counted groups and nothing else.
- **The optimizing compiler took 30% of a node's CPU** in its first 70 s: 15 of 50 s, spread over 2,700 methods. Under a quarter of that was code that runs for each event.
- **A worker's start cost 0.57 s** of a fast core, most of it to load a JSON mapper for three small records.

## The noise

These VMs differ by a factor of two from each other, and the same ones slowed by nearly that much within an hour. At 1M events/s, the old build's mean ack p99 was 1.1 s in one
run and 46 s in another on the same nine machines. Once that made a useful option look ruinous. What stands below comes from variants that took turns on one node,
or ran side by side, unless it says otherwise.

## Options

| Option | Result |
| --- | --- |
| A follower rehearses judging | **Kept.** Twelve handovers to the slowest restarted nodes held acks for at most 2.2 s. Twelve just before, on the same nodes, had 3.8, 3.8, 3.5, 2.8 and 2.6 s. |
| Move leaders by what nodes measure | **Kept.** The cluster with the slow machine went from a mean ack p99 of 5 to 16 s in three runs to 1.1 and 1.2 s. Those runs did not take turns, and had the next two changes in an early form. It does nothing once every machine is saturated. |
| Optimize only hot code | **Kept, on one or two cores.** Restarts by turns on three slow nodes: 21 to 33 s, median 25, against 33 to 39 s. Sockets cost a fifth more for good, and the log a tenth. |
| [Leave out only the cold packages](busy-cores/deny-list.options), on every machine | Hot roots inline the cold code anyway, so the compiler still took 10 s of the first 40. Side by side on 16 cores, it cost 2 to 5% more flat out, and 10% with 200 partitions. |
| No mapper in workers | **Kept.** 0.21 s against 0.57. |
| A ledger that adds its rows after it has caught up | **Kept.** It had been the last replica to catch up, by 3 to 8 s, and now is not. |
| `nice 5` for workers, and 10 for reads | No gain in acks in three runs, and windows up to 10.7 s late when saturated. |
| [An archive of classes](busy-cores/class-archive.patch), made at installation | 12% less CPU for a start, for 78 MB and 16 s on each machine. One that was trained on a running node seemed to save more, but needs that run. |
| A young generation of 128 MB | 21 to 33 s, as without it. |
| Forward real requests to the heir before a handover | Not built. It would give the truest profile, but needs a protocol, and does nothing for a node that is elected. |

## What was built

**The rehearsal** turns 16 KB of a follower's own log back into a run, and judges it 800 times. Under another fingerprint key every event is new, and under the real one every event
is a duplicate, so both paths are compiled. My first version claimed identities and dropped the claims, which would have rehashed the open segment each time. It now
sees the store through a view that claims nothing, so it cannot change a verdict.

**A node says how busy it is, and whether its verdicts are late.** Only lateness makes it give leaders away, so a healthy cluster never moves one. CPU only decides who may take them.
Lateness also catches a lossy link: with 15% loss and 200 to 300 ms of delay, the node's three partitions left after 6, 9 and 28 s. Acks waited up to 5.1 s until then, and afterwards were under 0.7 s while the link stayed bad.

Flat out on 32 cores, by turns, an event costs what it did: 1.27, 1.10 and 1.20 CPU-seconds a million before, and 1.06, 1.09 and 1.16 after. The independent check that followed
[still had two long failovers](bugs-found-by-faults.md#two-long-failovers).

## What a review found

An independent review found no way to a wrong total, and reproduced four faults.

- A ledger that was far behind could hold 409 MiB of rows where it had held 55, since nothing added them any more. The backlog now has a budget.
- A node that is slow whenever it leads caused 243 handovers in 30 minutes. Its rest now doubles.
- A node of the previous release reports no CPU, so it looked idle, and was given every partition.
- A cluster that was over 65% busy everywhere never evened out.

## Wrong guesses

- That a handover was slow from loading classes. That was under 0.1 s of it.
- That clients' resends fed the backlog. Duplicates stayed at the load's own 1%.
- That `java.util.zip` is cold code. The log's CRC32C uses the processor's instruction only when optimized, and my first runs had it on the list.
- That waiting for spare CPU would be enough. A node that was half idle still held acks for 3.5 s, until it had rehearsed.
