# Bugs found by faults

What `switchyard chaos` found, on local processes and on separate machines. The checker was written from the contract,
without reading the code that aggregates.

## A replica that could not hear kept its group from electing a leader

Kills, freezes and full cuts cost 1 to 2.5 s of acks. Three one-way cuts cost 5.4 to 5.9 s, which was the whole length
of each cut. No promise was broken, so only the list of ack gaps showed it.

My first guess was the leader balancer: the deaf node's heartbeats still reach control, so it might be handed
leaderships that it cannot take. The record refuted that. `status` showed the same leader of the ledger before and after
the cut, so for 5 s nobody had been elected at all.

The deposed leader has the longest log, and asks for pre-votes about once a second. It never hears the answers, but
Ratis restarts a follower's election timer whenever it grants one. Now a replica asks a peer for a pre-vote only after
that peer has answered a request for a report. That costs one round trip.

| time to a new leader, 8 runs | least | most |
| --- | --- | --- |
| Before | 2.6 s | 12.4 s |
| After | 2.6 s | 3.1 s |

Test: `leaderThatHearsNothingDoesNotHoldBackTheNextElection`.

## One flipped bit stopped a node for good

Logs, snapshots and identities all healed from flipped bits. After a dozen rounds of flipping bits in any file, a node
refused to start, 109 times in a row: a `-` in the cluster's id in `control/owner.json` had become a `,`, so the folder
seemed to be another cluster's. The file now has a checksum, and a damaged one is written again. Test:
`noFlippedBitInTheOwnerFileStopsANode`.

## A damaged store of late events dropped every later one

The same run damaged RocksDB's manifest in `late/`. Every later open failed, so the node kept no refused event from
then on, and listing them failed. A store that is damaged is now set aside, not deleted, since its events are nowhere
else. A store whose write failed is opened again. Test: `aDamagedStoreIsSetAsideAndLaterEventsAreKept`.

## One bad disk stalled its partitions though two replicas were healthy

On nine machines, filling one disk to its last 300 MB stopped all acks for 38 s, and capping another at 10 operations a
second stopped them for 26 s: each for about as long as the fault lasted. The Java client's memory fills with the
events of the stalled partitions, so one partition stops them all.

- A leader refuses ingest when its disk is low, as designed, but it stayed the leader. Heartbeats now say that the disk
  is low, and control moves that node's leaders to nodes with room. Test: `aNodeWhoseDiskIsFillingUpLeadsNothingUntilItHasRoom`.
- Ratis commits nothing that the leader has not synced itself. A leader whose own log is 2 s behind both followers' now
  hands over. No test in the suite can slow a disk, so this was checked only on the machines.

The same faults on four machines then cost 1.4 s and 2.2 s of acks.

## Under overload, nobody could connect

Three nodes on one core each took about 600,000 events/s over HTTP. With 3,000 connections offering more, they stayed
up, held no election and stayed under 1.7 GB. But `rollback` failed with "cannot connect" on every node, and no read
succeeded for two minutes. `OverloadTest` had passed, with 60 connections and no TLS.

One turn of the network thread visits every busy connection, and a TLS handshake needs several turns. A longer timeout
would have left reads just as slow. A connection now starts on other threads, and moves to the ingest threads after its
first batch of events. Test: `otherCallsAreAnsweredWhileSendersKeepTheIngestThreadsBusy`.

That was not enough. I tried again on freshly started nodes, offering 2M events/s. With 900 connections `rollback` took
1.9 s, but the metrics showed not one 429: requests waited in the kernel, where the budget of bytes cannot see them. With
3,000, senders timed out after 6 s and connected again, and the handshakes took the whole core.

| change, with 3,000 connections | events/s after 70 s | `rollback` |
| --- | --- | --- |
| Separate threads alone | 296,000 | cannot connect |
| Also 429 for the rest of a turn that has lasted 300 ms (`BacklogTest`) | 302,000 | cannot connect |
| Also accept one connection a turn, so that the first handshakes finish | 235,000 | cannot connect |
| Without that, and commands wait up to 30 s for a handshake | 276,000 | done in 17 s |

I expected the third to end the rush, and it only slowed ingest, so it is gone. The rush itself is not solved: in the
last run one node answered 148 event requests in 100 s, and readers with a 2 s timeout got nothing until it ended. A
status that did get through showed no lag, so windows were turning final. Every total was exact.

## A restarted node was made leader too soon

At 2M events/s on seven machines, kills and freezes cost 1.1 to 1.9 s of acks. The worst moments came later: three
times, about 15 s after a restart, acks waited up to 2.6 s and a window was 3.8 to 4.2 s late. Each time the node had
just been handed two partitions in which it was current, while it was still catching up in others. Twice it had not
caught up after 28 s. Now it gets none until all its replicas are current. Test:
`aNodeIsHandedNoLeaderUntilAllItsReplicasHaveCaughtUp`.

In six restarts at the same load for each machine, the latest window then fell to 2.0 s. The handover to a cold node
still held acks for 1.0 to 3.0 s in four of them.

## Two engines on one folder

Moving replicas sometimes logged "another process has already locked the storage directory". Ratis closes a replica that
finds itself outside its configuration on a thread of its own, and a second `close` returns at once. So we repaired and
reopened the log while the old engine could still be writing it. Ratis's retry of the lock hid this, and no harm was seen.
Closing now waits. The race has no test of its own.

## A stored format changed without its version

I restarted the nine machines on a newer build, and all three replicas of the ledger exited at once, again and again,
with "not a valid Routing". The ledger's stored form had changed in between, and its format number had stayed 1. The nodes
were right to stop, but 12 minutes of faults ran against a dead ledger, and count for nothing. No release had the old
form, so nothing was changed. The data folder that is now kept as a test fixture is there to catch the next one.

## A node that was catching up ran out of heap, again and again

This and the next entries come from nine one-core machines with 4 GiB each, TLS, 18 partitions, `5s,30s` windows and 3 minutes of
log, at 1.5M to 2M events/s. At 2M the nodes of release 0.1.0 were 60 to 80% busy. Earlier runs on such machines had 100,000.

A node that had been down for 3 to 10 s died of `OutOfMemoryError` about 20 s after its start. Each death left it more to catch
up: one node died twice, and another three times before the next fault. When all nine lost power, the same replay stayed
under about 300 MB, so the backlog was to blame and not the replay. I suspected Ratis's disk queue, at 128 MB for each group. A class
histogram refuted that: it showed 5,231 log entries in 973 MB, and at most 8 writes waiting. They were in the segment cache.
A follower drops a segment that it has not applied only when it finds no applied one to drop, and during a replay it always does.

At 3f08497 four such restarts passed. A wiped disk and a disk 4.5 minutes old did not: those nodes died four and five times,
and were current after 193 and 218 s. The cache was only half of it. Ratis also makes a transaction for each entry that a follower
appends, and keeps it, with the entry, until it is applied. Those are now dropped with the cache. A wiped node under overload was then
current after 76 s, without a death. `StallTest` holds up a follower's machine and counts the entries that it keeps, and fails without either fix.

## Reads kept a wiped follower from catching up

Found by review, then shown by a test. Once reads asked for heartbeats, a leader that was polled every 20 ms did not get
to move a wiped follower past its snapshot, and the group stayed at two replicas. The test is in `RejoinTest`.

## Going back to release 0.1.0 would have dropped the log

Also found by review. The old release does not know of the archive, so it would open such a folder and drop its log. A
replica's identity record is now at format 2, which the old release refuses. So the upgrade is one-way.

## Removing a replica stopped its node

A node that was restarted during a long run exited with `DirectoryNotEmptyException`. One of its replicas had been moved away while
a snapshot was still arriving for it, and the copy added files to the folder that was being deleted. Release 0.1.0 has the
same race. A folder is now renamed before it is emptied. Test: `ReplicaFolderTest`.

A review then found the same race in the reopening of a replica, which deletes unfinished snapshots. Both now share one way to discard a folder.

## A leader took its own snapshot for damaged

A wiped follower asked for a file of a snapshot that the leader was just deleting, having made a newer one. The leader saw the folder without the
file, and reopened behind the rejoin gate while the group already had an empty replica. It cost 1.5 s of acks. An earlier run had shown only the
follower's side, "fails its checksum", and I had merely reworded that message. A replaced snapshot now counts as intact. Test: `SnapshotsTest`.

## The ledger's replay was most of a slow recovery

After all nine machines lost power, no window could be read for 67 s. The ledger made a snapshot every 512 MB of log, and had 500 MB to load and
replay on a core that it shared with the backlog. The replica that was elected was also the slowest, and two current ones waited 25 s for it. The
one restart in ten that missed 30 s was of a node with two shards.

A snapshot now comes after 64 MB, or twice the size of the unsealed windows. The same plan of faults then gave 33 s, but with three shards it went from about 35 to 46 s,
and the slow restart stayed at 35 s. So the replay was not that restart's only cause. Frequent snapshots have a price:
a follower that misses one must copy all sealed history. So the leader puts its own off while a follower is behind. The other follower does not, so
a change of leader during the outage still costs that copy. A leader that is still replaying does not hand over, either.

## The kernel killed nodes whose identities did not fit

See [the memory limit](memory-limit.md).

## A patch made windows late

Windows were up to 4.9 s late with no fault near. I looked for long pauses, and found none over 110 ms. Each of the six
cases that I looked up in the record fell inside a `patch`, which stopped the old worker before the new JVM had started on the busy core. Commit
7093564 keeps the old worker until then.

## Two loads took each other's events for their own

Two `load` commands that one script started reported millions of wrong verdicts. Both had made the same prefix from the time,
and had the same seed, so the cluster rightly answered `duplicate`. The prefix is random since 1518fea.

## Mistakes in the checker

- It took every command with an epoch in its reply for a step or a rollback, and so failed each `ramp start`, whose
  first epoch only begins the shadow. It now demands that this epoch moves no bucket.
- It showed a median ack wait of 530 ms on a healthy cluster. Events at the edge of `max-future` are rightly answered
  `unknown` until the next tick, and they held up their whole batch. They now travel apart, and the median is 23 ms.
- One run failed `COMMANDS` with epochs that no command explained. I had started the next run's operator before this
  run's readers were done, and the next record holds exactly those commands. A cluster takes one run at a time.
- My script wiped a disk only if `status` said `caught_up`, and otherwise did nothing, silently. The first 28 minutes on
  separate machines therefore had no wiped or restored disk, apart from one destroyed machine.
- Its successor took a failed `status` call for `caught_up`, because jq 1.6 exits 0 on empty input. So one disk was rolled back
  while another was still being rebuilt, which no promise covers. It stopped acks for 39 s, and lost nothing.
- It did not check the feed of changes, `Retry-After`, that a ramp has one candidate, or that a higher step keeps a lower one's
  buckets. It does now, and found none of them broken.

## What the faults cost

On the nine machines above, 45 minutes of faults broke no promise: 26 on release 0.1.0, 6 in a node-by-node upgrade from it with
its own Java client, and 13 at 3f08497. Traffic between the machines went through tunnels that used their cores, and the operator was
ramping, rolling back and patching throughout.

| | Release 0.1.0 | 3f08497, at 2M events/s |
| --- | --- | --- |
| Longest wait for an ack when one machine is killed or frozen | 1.7 s | 2.2 s |
| The same when leaders move back to it | 1.9 s | 1.3 s |
| From a restart after power loss until current | 31 to 36 s at 2M, or a loop of deaths | 24 to 37 s |
| The same in the upgrade | | 19 to 63 s |
| The same with a wiped or old disk | 54 and 76 s at 1.5M | 193 and 218 s |
| All nine lose power: wait for an ack, and latest window | 34 s and 34 s | 29 s and 83 s |
| One disk at 20 operations a second: the same | 3.4 s and 15 s | 3.6 s and 2.2 s |

With 150 to 200 ms of delay on one node of release 0.1.0, it stayed a leader, and the whole load fell from 1.5M to 1.15M events/s.

## Restarts of over 30 s

Four restarts of 21 took 32 to 35 s, each on a node with a replica of the ledger or of a shard. A node of Meterline's size took 74 s. See [loading](loading.md).

## Leaders were evened out in the middle of a failover

Once in 48 kills and freezes, acks stopped for 4.0 s. The frozen node's groups had new leaders within 2 to 3 s, and in the next second two other partitions
changed leader too, each away from a node that had just taken over some work. So the balancer was made to wait 10 s after a loss.

That step then gave 2.0 s, but the same check found gaps of 2.8 and 3.3 s that began 10 and 11 s after a loss. I had only moved the handovers. The
handover itself is what is slow, and the wait is now a minute, by when a node is either back or being replaced. Test: `noLeaderIsMovedForEvennessWhileOthersTakeOverFromALostNode`.

## Three checks of the same plans

Nine one-core machines at 400,000 events/s, with and without shards, and the same seeds. Each check had other VMs, and the last had fresh ones, so
some of the change may be theirs.

| | Before loading | With it, a7392b1 | With the ledger's changes, 6bb5587 |
| --- | --- | --- | --- |
| Restarts that took over 30 s to be `current` | 4 of 21 | 4 of 10 | 0 of 8 |
| Longest gap in acks for one lost machine | 4.0 s | 3.3 s | 3.1 s |
| Latest window then | 1.7 s | 5.2 s | 4.4 s |
| All nine lose power, with shards: gap in acks | 29 s | 32 s | 44 s |

## A handover cost more than a crash

Handing a leader back to a restarted one-core node held acks for 3.3 to 4.5 s, five times in two checks. Its JVM had never judged an event, and had a tenth of the core to do it
with. See [busy cores](busy-cores.md). The next check of the same plans, at c38d2d7, had no such gap over 2 s at 400,000 events/s. Power loss on all nine with shards took 28 s, so the 44 s did not recur.

## Two long failovers

That check was worse in another way. Both of its gaps that were far over 3 s look alike.

| | Control's leader frozen | The leader of two shards loses power |
| --- | --- | --- |
| Gap in acks | 4.6 s | 4.9 s, where the check before had 3.1 |
| New leaders | Both partitions went to one node | Two partitions and a shard went to one node |
| That node | had given a partition away 90 s before, and now fell behind as a follower | was already behind in its shard 5 s before the fault |
| The job | was broken, and workers were dying every few seconds | the same |
| Relief | a partition left after 9 s | after 15 and 18 s |

In both, a first batch was acknowledged after 2.7 s, so the elections were over by then, and the rest was their winner. A lot decides between two followers, unless one is loading. The next thing that I tried was to let a node that was
slow of late stand last too. Both rivals must see the same answer, or they lose a second by yielding to each other, so it needs a steady flag and not a CPU reading.

I cannot rule out that my changes made these two worse. A worker that starts in a third of the time can also crash and replay more often, and a warm one-core node now
spends about a tenth more CPU. Nor can I rule it out for the cluster at 1M events/s, which ran behind for 15 minutes where the last check's had cleared its backlog in 70 s. An hour earlier,
the old build had fallen 60 s behind at that rate on other machines, while the new one fell 12 and 33 s behind beside it.

On slowed cores, gaps like these had other causes: extra requests, too many entries, and an even share of the core. That these two had the same is likely, and not shown. See [acks first](acks-first.md).

## A check on one machine

No separate machines could be had for the next check, at 63b51bb. It ran the same plans and seeds on one machine, with two thirds of a core for each node and SIGKILL for power loss, and without
cuts, slow or full disks and clock steps. So it is a different test, and does not clear the misses above.

The longest of 17 gaps was 2.2 s. The frozen leader of control, again with workers dying, took 1.4 s. The leader of two shards took under 1 s, but no job was broken that time. Two things missed.

- **Two windows were 5.4 and 5.0 s late** after a node was destroyed. Every JVM was 90 s old, and chaos had just patched the lane that lagged, twice. A patch does that with no fault at all: the old
  worker stops when the new one has loaded, and the new one then replays up to 10 s of log in the interpreter. With seven patches a run on cores slowed to 0.6, the latest window was 3.3 s for the old build, 2.7 and
  5.9 s with workers at nice 6, and 4.0 s at nice 3. So the nice value may add to it, and is not its cause. The fix to try is to keep the old worker until the new one has replayed.
- **After all nine were killed, 9 of 18 nodes took over 30 s to catch up,** one of them 69 s. They start cold into 30 s of backlog, and replicas fall behind again while it drains. Side by side, the old build
  drained it no sooner: acks were prompt again after about 60 s in both, with worst waits of 29 s before and 24 s after.

Both were taken up in [last seconds](last-seconds.md).

## The check at ed05719

It failed. The earlier plans had been lost, so it had new ones, with 20 faults for each cluster. The VMs differed by a factor of three, and lost 7 to 17% of their time to their hosts. No event was lost or doubled in 5.6 billion.

| Cluster | Gaps under 3 s | Misses |
| --- | --- | --- |
| Nine one-core nodes, 400,000/s | 9 of 11 | 3.3 s beside a node that was rebuilding, and 5.5 s two minutes after a machine was destroyed. A restart took 30.9 s. |
| The same with shards | 10 of 11 | 27 s, in a backlog. Three windows were 5.1 to 7.3 s late, two just after a broken job was mended. |
| The same at 1M/s | none | It carried only 780,000/s before any fault. One node's disk filled, half of it with the check's own copy. |
| Meterline | 0 of 7 | The backlog of the first kill never cleared. Three restarts of four took 30 to 36 s. See [headroom](headroom.md). |

After all nine lost power, acks stopped for 54 and 71 s, and nodes took up to 59 s to catch up. The 5.5 s stall hit two separate clusters in the same second, so it may have been their host. It did not recur in a trial of its own.

`chaos` also reported 19 windows as never sealed, and that was its own mistake. Its last reads went through random nodes under one deadline, and a destroyed machine's timeouts used it up. My first fix skipped
nodes that did not answer, and an independent check showed that it then passed a node whose HTTP port hung for good. It now also demands a window, usage and owners through every node that `status` does not list as down.

## The check at 1f8578d

It followed [headroom](headroom.md), with [a plan](headroom/plan-of-faults.md) that was again written anew. No event was lost or doubled in 6.2 billion. Meterline met every target, with gaps of at most 2.3 s, though
its machines were not those of the check before. The one-core clusters missed. An idle one of those VMs took 0.35 s for a fixed loop two hours before the check ended, and 0.45 to 0.89 s just after it.

| Miss | What is known |
| --- | --- |
| 7 of 18 single restarts took 33 to 94 s | Three began while replicas were still moving after a long freeze, and took the longest on their clusters. See below. |
| A gap of 24 s when a machine was destroyed | Another node had lost power while its old disk was being rebuilt, and one of its replicas had not caught up. Acks resumed when it did, so that group probably had one voter. The rebuild took 197 s. |
| Two windows 5.8 s late at 400,000/s | One was the tail of a broken job that had just been mended. The other was due a second after control's leader lost power, 80 s after a cold start, and is not explained. |
| Gaps of 3.1 to 7.8 s at 1M/s | Three of the four struck before the cluster had caught up from the fault before. |

A profile of one slow restart is flat. The JVM took 10 s to open its logs. In the next 15 s, replaying the ledger's groups took about a fifth of the core, partitions and their logs a tenth, sockets a seventh, the compilers an eighth, and
tunnels a tenth. The check of the archive took 3 to 6%, and could wait.

I guessed that such a replica is useful sooner than `status` says, since it needs only its log to vote, and `loading` also waits for it to apply. So I froze a second node for 8 s, 18 s after a restart. In four trials a shared replica was still
`behind`. Two cost under 3 s, and two stopped acks for the whole freeze. So `status` is right, and its definition stays.

The hour of healthy load was not clean either. Four minutes in, one node fell silent for about 4 s, and its heartbeats came up to 2 s late for some seconds more. Its three partitions held elections, and one of them had no steady leader for 7 s. Its log and its
kernel's show nothing, so I cannot tell a pause of its host or link from one of its JVM. The other 59 minutes had no election. A node should log its own pauses, which would have told those apart.

What is left to try for restarts: take entries before applying any, and send clients elsewhere until then; the [archive of classes](busy-cores/class-archive.patch); and a rebuild that does not index identities which have already expired.
