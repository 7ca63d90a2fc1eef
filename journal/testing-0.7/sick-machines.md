# Testing cut links and sick machines

A tester who wrote none of the code took the promises from the manual, inflicted faults under load, and checked what clients got.
**No total was wrong, no read went back and no refused token got through.** The finds were all about time, and about where leaders go.

## The promises

1. Every promise of `docs/guarantees.md` about answers holds through any cut, stall or loss.
2. One cut link, in one direction or both, costs senders and windows up to 2 s, once. A link that keeps failing must work for longer each time. `status` names it.
3. One node that the Java client reaches is enough. A detour serves a client nothing that its token could not get directly.
4. A node that stalls for 200 ms of each second, or loses 5% of its packets, gives up its leaders within about 10 s. `status` names it, and its `/readyz` fails. It is ready again half a minute after the stalls end.
5. What ails many nodes moves no leaders to and fro.
6. Detours begin with `upgrade finalize`. Until then a cut costs time only.
7. A request that `load` sends to a second node counts once.

## How

Each node had a network namespace, and a packet filter made the cuts. Other work kept the six cores 55 to 100% busy, so times are upper bounds. Each case ran once.

- **Under a recorder,** without TLS: 15,000 to 150,000 events/s through a guarded ramp, a fifth of them from the Java client. It kept every verdict and read, and checked them with its own arithmetic. It is not in this repository.
- **[`scenes`](sick-machines/scenes),** with TLS, where `load` checks the totals: tokens, joining, an upgrade from 0.6, and hedging.
- **`chaos`** with `--faults stutter,pair_cut,one_way_pair_cut,client_cut,kill`: seed 11 on three nodes, and 12 on four. Seed 13 had `--upgrade-from` 0.6, and no one-way cut.

## What held

The slowest request includes its resends, and the second of `Retry-After` before each.

| Fault | Nodes | Slowest request, s | Latest window, s |
| --- | --- | --- | --- |
| One way, from a log's leader to the ledger's | 6 | 1.9 | 0.3 |
| A firewall that answers with resets: between nodes; on a client port | 3; 6 | 1.8; 1.7 | 0.3; 0.2 |
| A cut, and then one of the detour | 6 | 1.8 | 0.2 |
| A cut, and the node between is killed; frozen | 6 | 1.6; 1.9 | 0.5; 0.2 |
| The ledger's leader reaches one peer only | 6 | 1.9 | 0.5 |
| Two zones are cut from each other | 6 | 3.3 | 0.3 |
| The Java client reaches one node only | 6 | 2.8 | 1.4 |
| A node loses all peers, and clients go on reading from it | 6 | 4.3 | 0.2 |
| A node is wiped, and refills while cut from the leader of control and of a log, whose data took 282 MB. It took 45 s. | 3 | 1.9 | 0.8 |
| A cut, and the node between is frozen for 12 s. No two nodes reach each other, so all waits. | 3 | 15.1 | 12.7 |

- With every node stuttering for 40 to 50 s, no leader moved, among three nodes or six. A stuttering leader of control gave way in 7 to 10 s, and was ready again 26 s after the stutter ended.
- A Java client that had only ever reached one node sent to all logs. A wrong token and a tenant's were refused, and nothing was accepted from the second in which a token was revoked.
- A node joined, drained and was removed while cut from control's leader.
- Beside nodes of 0.6, a cut stalled work for as long as it lasted, and all was exact afterwards. `upgrade finalize` was not carried out while a node was cut from control's leader.
- `load` stayed exact while it hedged through a kill, pauses and a deaf node: 424 of 11,999 requests went twice. It was exact with three connections too, and refused a wrong `--zone` by name.
- A rolling restart of three nodes at 90,000 events/s was exact, so nothing that a node rehearsed on was counted.

## Found

| Find | Cause | Checked again on real nodes |
| --- | --- | --- |
| One restart left a node of three leading every group. It then stuttered for 45 s, unnoticed. | Its callers had no other node to compare it with. | It gives way in 8 s, and control follows 2 s later. With Java clients alone the manual still names this limit. |
| All groups of a sick node went to one follower, while another led nothing. | Takers were ranked by CPU, and by count only on a tie. | They split three to two. |
| Among three nodes, 5% of loss was found after 32 s. | Too few witnesses | It gives way in 9 s. |
| A link that failed for 0.7 s of each 1.4 was taken again, and cost 1.8 s three times in 20 s. | A probe outlasted the cut, and so was answered. | One detour lasts throughout. |
| One Java client that reached one node of six moved control, the ledger and four logs, though four fifths of the events came by HTTP. | It was "most clients" of five nodes, whose reports came in different rounds. | **In part.** Among three nodes, two logs still moved once, to a node that led nothing and was as hard to reach. |
| A node gave way seconds after its clients' link had healed. | Probably its own finding, which lasted for 15 s more. | Not checked. |
| In that rolling restart the ack p99 was 1.4 s, with a gap of 2.4 s. | `caught_up` came a second after a node had its log back. | Better: 532 ms, with a gap of 0.5 s. The aim is 500 ms. |
| `chaos` reported no progress through a stutter, in seed 11. | Its own slow candidate, deployed before the operator rested, turned slow during the fault. The load on the machine was the first guess, and wrong. | **Not checked.** |
| A healthy node was named as stalling, lost its log and failed `/readyz`. | A detour to it went through a node that stuttered, and those waits were charged to it. The detour stayed on that node. | **Not checked.** |

Seen, and left:

- When control's leader dies, sick nodes count as well for about 4 s, and one was elected meanwhile.
- A removed node that is started with its old data says that it may not join, yet is ready and passes events on. So does 0.6's (`scenes removed OLD`).

## Changed tests

| Change | As strict? |
| --- | --- |
| `chaos` rested the operator through `pair_cut`. | No: no command met a cut pair any more. The fault now goes on after the operator wakes. |
| `SickMachinesTest` gives a node that is out of reach 5 s to give way, not 3. | Looser, by the 2 s that control now waits for other reports. It is within the promised 10 s. |
| Its lost packets end at any time of a second, and three nodes lose packets too. | Another workload, and more cases |
| `ChaosTest`, `ForwarderTest`, `FakeNode`, `Rig` and `Wires` were reshaped. | Yes |

## Not tried

Separate machines, or more than six nodes. A link that drops only large packets. Hedging flat out. The alerts, the dashboard and the balancers' examples.
