# Converting the data of 0.1 to 0.4

**The problem.** Each release kept reading, and replaying, all that the earlier ones stored. So today's rules had a flag for each way in which they had ever changed, and nobody could mend one without
asking what it did for an old entry. The aim was to convert old data once, in a module of its own. **That is done for control and for the lists of refused events. The other kinds stay where they were.**

## Keeping replicas equal

When a cluster stops, its replicas have snapshots at different entries, and tails of which none knows how much is committed. A node may also come back days later, and get old entries or an old snapshot from a peer.

| Option | Verdict |
| --- | --- |
| A command that rewrites a stopped node's folder into a new snapshot | It would have to guess whether the tail is committed, and two nodes could guess otherwise. |
| Rewrite each entry in place | Exact, but it rewrites Raft's files, days of events among them, and needs its own safety against a kill and a full disk. |
| Back up with the old release, and restore | It needs a second cluster, and a ramp or a recompute does not last through it. |
| **Convert at the first entry of the new release** | That is one place in the log for every replica, and all before it is committed. No file is rewritten. |

So a replica of control gives its old snapshot and entries to `OlderControl`. A leader that has only those appends a barrier, and does nothing else. At that entry each replica converts, takes a snapshot and trims its log,
and the leader begins its term. A kill before the snapshot is durable repeats the same steps. An entry that cannot be read stops the process with its name, and leaves control's snapshot and old entries as they were.
That does not make a way back: the node's other parts write today's formats from its first start.

Converting when a replica begins to lead would save the barrier. But the state of 0.3 gains an epoch in the conversion, and a leader that had missed an entry would copy the wrong one into other logs.

## The frozen copy

`conversion/control` is 26c54b60's control and timeline, less the methods that no replay reaches. It is about 3,300 lines, and `core` lost only 206, so the project grew, and a search for duplicates finds the copy.
What it buys is that no stored entry reaches today's rules: `Change` is never stored, and `OldRequest`, `UpgradeRules`, `upgraded` and the older meanings of nine fields are gone. The module can be deleted whole once upgrades from 0.4 end.

It still takes plain values from `core` and `protocol`, such as `Build`, `BucketSet` and `Settings`. `OldLogsTest` shows if a change to one reaches it: the 37 recorded logs of 0.4 must give just that release's JSON, wording included.
It also converts each of the 84 logs from a snapshot at every 23rd entry, and gets the same bytes.

[kill-while-converting.py](conversion/kill-while-converting.py) does it to a real cluster of 0.4, in a ramp, with jars and with one node far behind. It kills all nodes six times, once as the first converted snapshot appears.
In all 5 runs the three replicas ended with the same snapshot, byte for byte. Two runs began from snapshots of 0.4, and in one of them the lagging node was sent that old snapshot by a node of today.
The last 3 also checked the trail and every total; the first 2 ended before that, on a mistake of the script.

Two tests had leaned on the old ways. One ended a repair with an entry in 0.4's form. The other asked once for a split, and with the `upgrade` entry gone its seed no longer got one, so it now asks again, as a leader would.

## What stays, and why

Lines are those of whole files that exist only for old data. The rest are branches of a few lines, found by their comments.

| Kind | Where | Size | Why it stays |
| --- | --- | --- | --- |
| Control's entries and snapshots | `conversion/control` | 206 lines left `core` | Moved |
| Stores of refused events | `conversion/refused` | 117 lines left `server` | Moved. `OldLists` (145) stays, since it calls the logs. It runs once. |
| Blocks of events, a partition's entries and checkpoints | `RowFormat`, `ShapeFormat`, `PartitionEntry`, `Checkpoint` | 182 lines, and branches | Logs keep events for as long as retention says, and audits and recomputes read them, also in workers. They are turned into today's form as they are read. |
| The ledger's entries | `OlderEntries`, `Redo`, and branches in `Replacements`, `LiveWindow`, `Shadows`, `Traffic` and others | 167 lines, and about 20 branches | They act on today's rows and RocksDB. A frozen ledger would be a copy of several times control's size, and moving only these classes would make the ledger's insides public and free no rule. |
| The ledger's lists, and backups | `OlderLists`, `core/backup` | 177 lines, and about 10 branches | A snapshot's are converted once. A backup may be restored at any time. |
| Identity files | `Overreach`, `Extent`, `SegmentFormat` and others | 57 lines, and about 15 branches | They age out, and rewriting them would add the whole store to the stop. |
| A guard or a recompute that an old release began | `GuardTerms.ofBase`, `byMember`, `LedgerOrder.reach` | About 10 branches | It lies in an epoch, which every log has a copy of and which never changes. |
| Fields that old JSON lacks | `Settings`, `Retention`, `Config`, `Lane`, `NodeClock` | A line or two each | The charter is the operator's file, and each node has its own copy of the others. |
| Fitting `remember` | `RememberFitter` | 63 lines | It needs the running nodes' memory. |
| Naming an old release at the hello | `transport` | 3 branches | It is how an operator learns what is wrong. |

The format numbers and optional fields that were added since 26c54b60 were listed, and no reader was found that serves only a commit in between, nor code that only lets an old program run.
