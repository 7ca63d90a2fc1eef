# The last seconds of a patch, a power cut and a failover

## The problem

[Acks first](acks-first.md) left two misses, and had not been tried on separate machines. A patch could hold a window for 6 s, and after all nine nodes lost power, half of them took over 30 s to catch up.

Up to four clusters of nine one-core VMs ran side by side, at 400,000 events/s with three ledger shards, TLS and `chaos --commands ramps`. The VMs differed by a factor of three, tunnels and the
kernel took a fifth of each core, and with no fault they were 50 to 98% busy. They also slowed over the hour, so only large differences count.

## A patch

The old worker stopped when the new one had loaded, and the new one then replayed up to a flush interval in the interpreter.

| Option | Result |
| --- | --- |
| Both runs commit until the new one has replayed | **Kept.** With patches back to back for 3 minutes, the latest window was 1.5 s. It was 5.8 s for the old build beside it. |
| Change builds at the next flush, with no replay | Not built. A wrong build would go on for up to 15 s even on an idle cluster. |
| Call it replayed when under 1 MB is uncredited | Built first. A small backlog counted as replayed before the job had run at all, so the worker now echoes a mark. |

The ledger needed no change, since it already takes a tick from whichever run has it first. The price is a slower `patch`: 15 to 22 s on these machines, against 8 to 18 s. An
earlier pair had 11 to 18 s against 14 to 33 s, so that is mostly the machines.

A review showed `patch` returning while the old build still finalized windows: control gave up after 15 s, and the old worker could live for the load plus 10 s. Both limits now come from one constant. `PatchTest` fails on the old code.

## A power cut

I expected cold JVMs and the backlog. Ratis's log showed most partitions starting from index -1, and replaying everything.

- **Bookmarks and identity files were never synced.** I had assumed that the kernel writes them within 30 s. These machines wait 10 minutes, and anyone may set that. One thread for each node now syncs them, and skips a turn when the disk is behind.
- **The note of which identities have expired had lost its sync.** [The entry on restarts](restart.md) says that it is synced, and it was, for half an hour: 7d0e1ae dropped the option while it fixed a race. Nothing tested it. Only the two
  partitions without far-future events showed it, since only they had expired anything. The tests now read the JDK's `FileForce` events.
- **The root of a sharded ledger replayed for 15 s.** Its entries are tiny, so it snapshotted only every 10 minutes, and each entry changed threads twice on a saturated core. An entry now counts as at least 16 KiB, and is applied by the thread that brings it.

| Build | Nodes caught up within 30 s of their start | Slowest |
| --- | --- | --- |
| Before, in two runs | 5 of 18 | 101 s |
| Files and bookmarks synced | 11 of 18 | 57 s |
| And the note and the root | 24 of 27 | over 80 s |
| And eight loops, as below | 36 of 36 | 29 s |

"Caught up" is the first moment at which all of a node's replicas are. Senders then drain 40 s of backlog flat out, and a slow node may fall behind again until that is over.

The same review measured my first version with 400 ms syncs: the expiry's sync held a shared pool for 20 s. It moved to the one thread, outside the lock.

## A failover

Each node was frozen once for 8 s, 24 s apart, starting about a minute after a cold start. A gap is the worst second's ack p99.

| Loops for partitions | Workers | Runs | Gaps of 3 s or more | Latest window of each run, s |
| --- | --- | --- | --- | --- |
| 1 | nice 6 | 3 | 3 of 27 | 7.5, 3.1, 3.3 |
| 1 | nice 1, compilers 6 | 5 | 8 of 45 | 5.5, 4.7, 3.0, 3.2, 2.5 |
| 8 | nice 6 | 3 | 2 of 27 | 2.6, 8.0, 2.5 |
| 8 | nice 6, with no optimizing compiler | 1 | 1 of 9 | 5.7 |
| 8 | nice 1, compilers 6 | 4 | 1 of 36 | 3.1, 4.4, 2.4, 2.1 |
| 8 | nice 0, compilers 6: **kept** | 4 | 3 of 36 | 2.8, 3.0, 2.7, 4.3 |

The kernel shares a core by thread. The one loop was always runnable and got 11%, while compilers at lower priority got 18% between them. And a cold job at nice 6 got too little to replay in time, so lowering whole
workers had been a mistake. Nice 0 needs no wrapper, and I could not tell it from 1.

**A refused pre-vote cost a whole round.** Some gaps were 3.0 s on a calm cluster, with nothing acknowledged before. The follower with the better lot stands 1.0 s after it last heard the leader. If the other heard it 0.2 s later, it
refuses, and then yields to a rival that Ratis will not let ask again for a second. I found that in Ratis's source, and no trace caught it. With one link cut 300 ms before the leader was, an
election took 1.5 to 1.9 s in six tries of eight. A candidate now asks again, and all eight took 0.7 to 1.0 s.

**A sender that came too early probed.** Followers name a leader before it can judge. It turned the backlog away, and the sender then tried one run and waited for its verdict, which took 0.3 to 0.7 s in the
slowest traced failovers. An elected leader now holds those runs for up to a second.

I built that, took it out because whole runs showed no gain, and put it back because the next traces showed the probe in nearly every long failover. So the traces are its only evidence. My first version judged one
held run for each task, to answer the oldest sooner, and a review showed that it never drained on a busy loop. It also let senders skip the 100 ms that they give an old leader. That stayed out, since it
made gateways answer `unknown` for a leader that was only slow.

Shorter election timeouts were not tried. They would gain about 0.5 s, and these machines pause for nearly as long.

## What it costs

Flat out, by turns, a million events cost 1.21, 1.08 and 1.10 CPU-seconds before on 16 cores, and 1.11, 1.11 and 1.08 after. On 4 cores it was 1.55, 1.24 and 1.42, against 1.19, 1.25 and 1.36. That is no change.
