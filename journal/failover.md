# Losing a leader, and getting it back

## The problem

With one machine lost at full load, acks must resume within 3 s. One-core machines had shown 6.7 s. The worst moments often
came about 20 s after a restart, when leaders were handed back: acks waited 1 to 3 s, and twice a window was over 5 s late.

To see both on one machine, three nodes and `switchyard load` were each pinned to one core, with `--windows 15s,1m`. A
node was killed or frozen for 10 s. The machine was busy with other work, and each figure is from one run.

| | 6 partitions, 900,000 events/s | 48 partitions, 400,000 events/s |
| --- | --- | --- |
| Worst 2 s ack p99 after a kill, s | 2.1, then 1.7 | 2.7, then 2.1 |
| After a freeze | 2.8, then 1.4 | 2.8, then 2.4 |
| While leaders came back | 1.9, then 0.9 | 3.9, then under 0.7 |
| From the restart to `caught_up` | 23 and 27, then 13 | 30, then 15 |
| No acks after all three were killed | not run | 20, then 14 |

The first figure of each pair is with [bookmarks](restart.md) alone, and the second with all that follows. The last change to
elections came after the run with 6 partitions.

## Elections

Ratis's follower sleeps for a random timeout and then looks whether that much time has passed in silence. So it stands
after one to two timeouts, 0.7 to 2.2 s, and a node that led many groups is replaced at the pace of the unluckiest.

- `Watch` now makes a follower stand after five silent ticks. It counts ticks, not time, so its own pause does not count.
  Pre-vote still applies.
- That makes both followers stand at once, and they would split the vote. A candidate already fetches a report from a peer
  before it asks for its pre-vote. If their logs are equal, a lot drawn from the group and the id says who waits.
- Since the longest wait no longer depends on it, the shortest timeout went up from 0.7 to 0.9 s. A leader may now pause
  for longer without a false election.

Halving Ratis's timeouts would have needed no reflection, but a pause of 0.4 s would then depose a healthy leader, and
one-core nodes have such pauses. It was not built.

**It got worse first.** With those three changes the 48 partitions took 3.4 s, and then 2.6 s. Ratis's election log showed
pre-votes passing in 30 ms and the real vote taking 800 ms. A candidate that grants a vote answers only after its own
election thread has ended, and that thread waits for one of its calls to return. Mine were waiting for their turn. The same
had always been true of a call to a frozen leader. Every such wait now ends when the replica is a follower again. In the next
run all 16 groups of a killed node had leaders within 0.3 s of one another, and the 21 of a frozen node within 0.4 s.

## Handing back

The balancer gave a restarted node up to four leaders from each other node at once, 2 s after it became current. Its JVM had
never run a leader's code and its workers had never run at all. Each worker also had to replay up to 15 s of log, from the
last flush. The profile of such a node is 30% JIT compiler.

A node now gets leaders only when its workers have loaded, and a round at most doubles what it leads. Rounds are held in the
first 5 s after a flush, and not in the 5 s before a window closes. A drain or a full disk waits for none of this. The price
is that 16 leaders take about 50 s to return, where they took 6 to 10.

It is not always enough. A later run with 6 partitions, on a build whose one-core nodes use G1, had no gap over 1.3 s and no window
over 0.9 s late, but acks queued for up to 2.7 s while two leaders came back, 3 s apart. One partition there is 150,000 events/s. On nine
one-core machines at 2M events/s, the handover back held acks for 1.1 to 2.0 s.

Running made-up events through a new JVM was considered and not built. It would add to the start, and teach the compiler
the wrong branches.

## A closed connection starts the election

The kernel closes a killed process's connections at once, yet followers waited a second of silence. Each node now keeps one call open
to each node that leads a replica of its own, and gives that leader up when the call fails.

Ratis refuses a pre-vote for 0.9 s after it heard a leader, and has no public way to start one. So the followers hold their own: each
report says whether its replica has given the leader up, and once a majority has, the best log stands through the public call that a
handover uses. That also removed the reflection on `changeToCandidate`. Ratis's timer remains for starts, and for whatever this misses.

| `bench --rate 300000 --ramp none --seconds 20 --windows 10s,20s --kill`, 6 logs | Longest gap in acks, ms | Ack p99, ms |
| --- | --- | --- |
| Before | 1,164 | 939 |
| After | 277 | 95 |

One run each, on two 8-core VMs of one kind. A frozen leader is still given up after five silent ticks.
