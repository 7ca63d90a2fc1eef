# A restore that loads state

**The problem.** A [restore](archive.md) lives through the last windows and a day of identities again, on one thread: 52 hours at 2M events/s, by calculation.
Each kind of state needs [its own re-enactment](restore-decides-nothing.md), and restores, backups and moves bred 61 of 325 bugs. None of it ran in the simulator.

**The design.** The archive gets each group's snapshot files, and its entries after them. A new cluster loads those and starts as after a power cut.
That is exact for every kind of state at once, if the groups fit together. A **cut** is one index for each group at which they do. The code is `core/restore`, and what nodes do is in `server/archive` and `server/restore`.

## Which groups fit

Think of each entry that one group makes because of another as a message. A cut must not hold a message's arrival without its sending.

| From | To | What | How the cut deals with it |
| --- | --- | --- | --- |
| logs | shards, root | commits, adjustments | The logs are read last. |
| shards | root | reports, and rows for restating | The root is read first. |
| root | shards | how far to seal and expire | The restore drops those that pass the root in the cut. |
| ledger | logs | what may be trimmed, which backfills are recorded | The restore zeroes them. |
| control | all | ticks, epochs, builds | Control is read again at the end. |
| all | control | that a version may retire, that a replay has caught up | The cut is discarded if control decided anything meanwhile. |
| logs | logs | identities, after a split or a widening | The cut is discarded unless each group has the newest epoch. |

What a restore takes out of entries, it cannot take out of a snapshot. So snapshots are chosen before anything is read.

**The first plan read the shards before the root.** A trial by hand had shown that the other order makes sealed versions fall, as from 8 to 1: a shard that has followed a later root seals a window, and can then no longer report its amendments.
But with the shards first, the root holds reports that its shards have not made. It can show a window as sealed whose rows are still to be computed, or take a recompute for finished.

| Option | Against |
| --- | --- |
| Shards first | As above. |
| Root first, and discard the cut if a shard has followed it further | It passes only while both are read within a second, so one slow node stops the archive. |
| Root first, and end each shard before the first such entry | It is exact, but each shard must be able to say where that entry is. |
| **Root first, and drop those parts of the entries at the restore** | Chosen. It is what would have happened had the root's later answers been lost, which shards already bear. |
| Stop all groups at a marker, as Chandy and Lamport do | A new record in every log, and a wait on the hot path. |

**A cut has every log.** The first plan left out a split's children until they were founded, and kept `births`. But such a child holds `archived_through` at the split anyway, so the cut would gain nothing.
Without births, a restore may place the logs anywhere.

**What it costs.** A command or an epoch discards the cut that it falls into, and so does the second in which an epoch is on its way to the logs. Commands at more than about one a second would starve the archive.
A group without a leader stops it too, as it already stops `archived_through`.

## Expiry, with no lock

Replicas' files differ, so they are stored in pieces, named by their hash. The usual trap is a writer that finds a piece present just as expiry deletes it.

| Option | Against |
| --- | --- |
| Delete only what has been unused for an hour | A timeout would decide whether data is lost. |
| Write the list of files first, as a claim | Expiry may have listed the claims before, and delete later. |
| **A piece's name also has the index of the snapshot that brought it, and a snapshot reuses only its predecessor's pieces** | Chosen. What is older than the oldest kept cut's snapshot and not in it can never be wanted again. A change of leader uploads again the files that the replicas do not share. |

Cuts are numbered, and created only if absent, so there is one line of predecessors. A request that arrives after its number has expired can bring back a cut from outside that line, so each names the hash of the one before, and expiry goes only by one that has an heir.

## Readers

A reader may have seen more of the lost cluster than its archive has. One entry at the end of the ledger's loaded log, a `Resumption`, records a `Loss`. From then on:

- A window that was unsealed in the cut, and had closed by the restore, has a higher version, and gets a new place in the feed.
- Both feeds count on from the restore's time. A reader of an adjustment that was lost gets 409, since the resend bills it again.
- The sink and the Kafka source are told the lost cluster's id and `archived_through`.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Is the restored cluster a new era? | Yes, as after a backup; no | No. An era has its own epochs, heads and builds, and levels, restating and invoices all walk the eras. Here those go on unchanged. Only the sink and the source need clusters apart, and `History.byCluster` gives them that view. |
| How far do versions jump? | A million for each restore, as before; a million for each second from the window's close to the restore | By time. If the first heir is lost before its first cut, the same archive is restored again, and the second heir knows nothing of the first. With a count, both show version 1,000,002 with different rows. A year's outage stays within the 53 bits of JSON. |

One case is left. If a second heir takes a *later* cut than the first did, a window that is sealed in that cut keeps its low version. A sealed reply must not change, so that is right for the lost cluster's readers and wrong for the first heir's.

## On nodes

Each group's leader uploads its own group, when the leader of the first log asks. Raft's own entries become empty ones, so all keep their indexes.
A restore writes every entry in the first term, with the new replicas as founders. So no term or configuration needs rewriting, and the archive has nothing of Ratis's in it.

The new nodes run as an empty cluster while they download. Then each swaps its data, and starts again within its process.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who decides that all swap? | The empty cluster's control; the command; the first member | The first member, on its disk. Control is among what is replaced, and the command may be interrupted. A restore needs every node anyway. |
| Nodes start again one by one. What keeps an empty replica from voting in a restored group? | A barrier at which all have stopped; another secret | Another secret, made from the charter's. A barrier needs a third mode of running. |
| The restored cluster needs the lost one's key and settings, but nodes are given the new charter's file | The operator hands out another file; a node asks its peers | It asks, at the port for clients, when it is out of touch. Otherwise a node with a new disk could not rejoin by itself, months later. |

### A log that is trimmed while it is uploaded

A replica drops its log right up to each snapshot. For the ledger and control that took the entries since the last cut, so the next cut had to wait for a snapshot's upload: after a change of leader, all of sealed history.
I first thought that logs were safe, since they keep two hours. Seed 1516 showed otherwise. A first cut needs the entries just after each log's snapshot, and with many logs one of them always trims between the upload and the cut.

| Option | Against |
| --- | --- |
| Trim only what a cut has | Followers must hear of each cut, and a store that is down fills the ledger's disk too. |
| Keep the last entries in memory | No bound fits both a quiet root and a busy shard. |
| **Delete trimmed files two minutes later** | Chosen. It needs no message, and costs 2% of a log's disk. After a longer outage, cuts wait for snapshots as before. |

Replicas' files differ, so a group's next snapshot comes from the replica that made the last, leader or not. Otherwise every change of leader would upload a day of identities again. The leader's is taken only if that node has lost the replica, or the entries no longer reach back.

### A store that loses objects

Each cut builds on the one before, so one lost object left all later ones hollow. Now a cut is checked against the store's lists once a minute. Lost entries are uploaded again from the log, and a snapshot reuses only pieces that are listed.
Meanwhile `archived_through` stands still, and nothing expires. Uploading the present snapshot anew would be quicker, but its pieces would have an index that expiry may be deleting. A changed object is found only by reading it, which `restore --check` does.

### The old archive

A restored cluster reads the lost one's segments up to where its own begin, and never past that log's time in the cut: the lost cluster archived more than was restored, and the resend bills that again.

| Where the list of earlier archives is kept | Against |
| --- | --- |
| Nowhere: copy the segments into the new archive | Months of them, on the worst day. |
| In the ledger's `Loss`, or in control | Each read of the archive would ask a leader, or a stored format would change. |
| **In the plan, which every node has, and in each cut for the next heir** | Chosen. |

From the third cluster version on, only state and segments are written. The older writer and its restore are frozen in `conversion/archive`, and its objects are deleted once there is a quarter of an hour of cuts.
Running both until the first cut would have closed a gap at the upgrade, but the frozen writer would then have to know every later kind of epoch.

Two limits of the older restore do not exist here. Control is loaded as a snapshot, so no entry must hold all level definitions. And early events are part of a log's state, so they pass no admission. Archives of 0.5 and 0.6 keep both limits.

## Measurements

[`measure.py`](restore-loads-state/measure.py) fills an archive, kills the cluster, and times `restore` until a new event is accepted. It then compares every row of the export, and resends 100 old events.
Three nodes share a quiet machine of 32 cores. Windows are 10 s and the log is short, so most identities are in snapshots, as at full size.

| | Identities | Run 1 | Run 2 | Run 3 | CPU of a whole run |
| --- | --- | --- | --- | --- | --- |
| 0.6, from a folder | 66M | 75.3 s | 85.0 s | 86.7 s | 249 to 289 s |
| Loading state, from a folder | 59M | 4.2 s | 5.3 s | 5.4 s | 71 to 85 s |

Every total was exact. Both were meant to have 100M, but the two clusters were filled at once, and held only 1.2M events/s each.
In proportion, 100M take at most 9 s, where the aim was 15. About 2 s of a run are the nodes' second start, which does not grow. A log whose events are all still entries must replay them, and that has not been timed.

**On twelve machines** of 4 cores, with MinIO on four others, 495M identities took 29.6 s until an event was accepted, in one run. The aim was a minute. The export's 160,012 rows were identical.
The nodes fetched 16.8 GB in about 15 s, and were 65 to 80% idle meanwhile, so the store or the network set that pace. While the cluster was filled at 1M events/s, `archived_through` lagged by 6 s, and 8 at most.

By calculation, a day at 2M/s is 5.9 TB of identities for three replicas, and about 2 TB of log. At the 90 MB/s that each machine got, 24 fetch that in an hour, if the store grows with them. From those four servers it would take two. Replaying two hours of log comes on top.

### What archiving costs

**The aim of 15% is missed: a folder adds 53%,** by the medians. The aim of 10 s of lag is met.
Commit 5fb6f26d ran `measure.py cost m off|folder 2000000 30 15` in turn, with `--windows 10s` added to its `up`, on a 32-core AMD EPYC VM that ran nothing else. Every total was exact. Costs are CPU-seconds for a million new identities.

| Round | Archive | Million a second | All of the nodes and workers | The `archiver` threads | Uploading state | Collecting garbage | Lag, typical and worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | None | 1.95 | 1.69 | | | 0.02 | |
| | A folder | 1.52 | 2.79 | 0.82 | 0.10 | 0.13 | 5.8 s, 8.4 s |
| 2 | None | 2.01 | 1.60 | | | 0.01 | |
| | A folder | 1.67 | 2.45 | 0.75 | 0.08 | 0.09 | 6.1 s, 8.3 s |
| 3 | None | 1.98 | 1.47 | | | 0.02 | |
| | A folder | 1.97 | 2.37 | 0.73 | 0.06 | 0.03 | 5.5 s, 7.4 s |

The `archiver` threads, which slice segments, are nearly all of the difference, so they are what to profile. In two rounds the archiving cluster did not hold the rate during the 15 s, and the cause was not found. The folder shares the nodes' disk. In the round that held it, the archive added 61%.
Ack times were not recorded, and neither S3 nor 0.6 ran. A restore of 100M identities was to follow, but its filling was stopped at a limit of 130 s, while it waited for the archive to catch up. So that is still untimed.

An earlier build was measured once, at 170,000 to 190,000 events/s on six crowded cores, for 20 s after 30 s of load. In CPU-seconds for a million events:

| | Slicing segments | Uploading state | The compilers | All of the nodes and workers | Lag, typical and worst |
| --- | --- | --- | --- | --- | --- |
| No archive | | | 1.02 | 5.20 | |
| A folder | 0.52 | 0.18 | 2.21 | 9.20 | 5.7 s, 7.7 s |
| MinIO | 1.28 | 0.18 | 1.17 | 6.10 | 6.0 s, 8.3 s |

The archive's own threads add 17% with a folder and 35% with MinIO to what the nodes use without their compilers, and slicing is most of that.
The totals disagree with each other. The code was still being compiled, and 2.3 of the 9.20 are in small or ended threads, against 0.7 without an archive.
The lag is the 4 s between cuts, and the 3 s by which `archived_through` stays before an inbox's acks.

## How it is checked

`simulator/simulate --lose-cluster` runs the usual faults and commands, with a store that is slow, fails, loses replies and carries requests out late. It loses the cluster one to three times, and in a fifth of the seeds also moves it by a backup.

A twin that runs on without the loss cannot be the judge, since a resent event comes later, as a backfill, and commands differ. Instead the referee's whole input is recorded, and a new referee is shown only what the cut holds.
A sound cut is a history that could have happened, so every existing check must pass on it, and then goes on to judge the restored cluster. Two checks are new: `ReadersGoOn` and `NothingIsLost`.

Only a few cuts are restored, so a referee also goes through each slow one. Without that, reading the shards first survived 60 seeds.

Every rule has a planted mistake in `mistakes.py`, and a test that catches it. These are the ones that were also tried on seeds alone:

| Mistake | First seed that fails | With |
| --- | --- | --- |
| The shards are read before the root | 4 | a window that no shard can answer for |
| The logs are read before the ledger; before the shards | 2; 9 | a window that is final too soon; a total with an event that no log has |
| Control is read only at first | 16 | windows that never seal |
| Snapshots are chosen after the readings | 14 | a shard that is past its root |
| `archived_through` is control's time | 3 | other owners |
| A log keeps `recordedThrough` | 3 | a backfill that is never billed |
| A new key for fingerprints | 1 | an event billed twice |
| No jump of versions; a million for each restore | 2; 4 | a version that goes back |
| Positions go on as before; a live window keeps its own | 1; 2 | a position with two meanings |
| A revision has moved; an epoch has; a group lacks the epoch | none of 80 | |
| A log keeps `trimS`; a shard keeps what it heard from a later root | none of 80 | |

So for the last five, the evidence is the argument above and the trial by hand. Their tests show only that the rule is applied.

Seeds 31 to 930, on commit 191d304d, checked 47,711 invoices, and three seeds failed. In two, `ReadersGoOn` had never been shown a window that came from a backup. Both pass now that it is.
The third, like seed 125 in CI, ran out of its 120 s for backfills to become adjustments. I first blamed a held bucket. In 125 it was the model's own pace: steps of 200 bytes of rows take about one event each, a tenth of all runs stall for up to 4 s, and the resend had left 200 events.
Of the last 100 s, 93 were spent in the model's workers, and with more time every check passed. The limit stayed, and [backfills became faster](bugs/resent-backfills-are-slow.md).

Seeds 1,000 to 2,749 ran before trimmed entries were kept, and 3,000 to 3,499 after. Eleven of those 2,250 failed:

| Seeds | What | Since then |
| --- | --- | --- |
| 1390, 2015, 2086, 2107, 3422 | The checker had never been shown a backup's window, which expired before the loss and was still in the cut. | It reads the feed as soon as the backup is whole. |
| 1516 | Trims outran every first cut. | Trimmed entries stay, as above. |
| 3487 | The model kept asking followers whose snapshots were too old, which nodes do not. | It asks the leader then. |
| 1763, 2254 | Resent backfills were slow. | They are gathered. |
| 2361 | It took 42 s of CPU. | Not looked into. |
| 2338 | A level that no rule allows, after overlapping restatements and before any loss. | Not understood. |

Each change shifts every seed, so those seeds no longer show whether it worked. The aim of 20,000 seeds on one commit has not been met.

## What was wrong at first

- A node offered the same uploaded snapshot until a cut took it. If the log was trimmed past it meanwhile, none ever could. Now each is offered once, and the next reuses its files.
- A cut could be made while the ledger had half of a backup's file, since such a restore opens the cluster to events first, and only control was asked. The restored cluster then knew no owners. Now any group can object.
- The model's senders began to resend as soon as the new nodes started. A log that is still in the past, on a node with a slow clock, refused one as `too_early`. So `restore` must not end before every log has a tick of the present.
- The first cutter in the simulator dawdled in every try, and half of the seeds never got a cut. That is how the cost above was found.
- A replica offered each snapshot once, and a cut needed all groups' offers in one try. With many groups that never happens, so the node that cuts now keeps the newest offer of each.
- A node that restarted its archiver after a failure reported that the archive reached to time 0, so `archived_through` vanished from `status` during every outage of the store.
