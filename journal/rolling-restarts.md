# Restarts and lost zones under load

## The problem

The manual's rolling restart collapsed a cluster that ran at under half of its peak. `caught_up` came 5 to 7 s after each start, when the replicas were current and the JVM was still cold. Timing each request by the node that it came through showed three causes:

- **The cold gateway.** The balancer gave a node its sixth of the requests as soon as `/readyz` answered. Those took 1 to 12 s, and left the compiler no core, so it lasted for 10 s or more.
- **The cold leader.** The next node stopped at once, and handed a log to the one that had just started. Then every sender waited.
- **Piles.** Each group chose its successor alone, and no leader came back during the roll. One node ended with three logs and control.

## What was built

| Change | Why so |
| --- | --- |
| A node that starts in a busy cluster rehearses requests before `/readyz` answers 200 | It borrows a megabyte of real requests from two peers, and runs them through a route and a router of its own whose leaders are make-believe. Made-up bodies were dropped on paper, since code that was compiled for one layout is thrown away at the first other. It stops when the compiler turns quiet, or after 15 s. |
| `caught_up` waits until such a node is warm, and has its leaders back | Only above 1 MB/s of events for each node, so that a small cluster's restarts take no longer than before. For two minutes at most. |
| A stopping node asks control for its successors | Control sees all the groups, and who is cold or sick. If it does not answer in 300 ms, the node chooses as before. |
| After a failure, a node with more than two logs and more than its share is relieved at once | It used to wait until a minute after the failover, or until most of its verdicts took 750 ms. |

A slow start at the balancer would do as well as the rehearsal, but not every balancer has one, and a node cannot ask for it. Keeping the port shut was dropped, since senders without a balancer are better served slowly than refused.

## Measured

Six one-core nodes in network namespaces on one shared machine, at 800,000 events/s in requests of 1,000, through a guarded ramp. That is about 42% of their peak: 60% needed more memory than there was to spare. The senders' balancer follows `/readyz`.
One run each, with other work on the same cores. Every total was exact.

| | Ack median; p99; worst, ms | It took, s |
| --- | --- | --- |
| A rolling restart, release 0.6 | 353; 7,707; 11,007 | 43 |
| As built | 72; 722; 1,801 | 207 |
| A zone killed for 20 s, release 0.6 | 112; 563; 3,337 | |
| As built | 99; 894; 2,587 | |

With the rehearsal, the first second of requests through a restarted node took 169 ms at the median and 316 at worst. Without it they took 922, and 3,700 in the next.
The zone's figures show no gain: in neither run did elections make a pile. The worst request of each came when the zone returned.

**The target of 500 ms for a rolling restart is missed.** What is left is a process's first log: each time that one came back, senders waited 0.5 to 1.3 s, for a second or two. A handover to a node that had led before did not show.

## What failed

- Relieving piles at any time undid the balancer's own moves to a fast machine, and `UnevenMachinesTest` saw leaders go to and fro. It now acts only after a failure.
- Asking that the taker of a piled log have spare CPU left three logs on one node for 23 s, on cores that all read 100%. It now goes by counts.
