# Room for replicas

**Problem.** After a machine was destroyed, its rebuild [filled two disks](growth-measured.md#the-full-disks) and stopped a cluster. Control knew only whether
a node was already under its reserve. A check in the node that copies came next. It keeps the node alive, but control would choose the same node again, and
it sees only the snapshot: neither the log that follows, nor a second copy.

## The design

A heartbeat gives the node's free disk, its reserve, and the size of each replica. A group's size is that of its largest replica. Control picks only
among nodes where the replica fits above the reserve, with slack: as much again for a small one, and the reserve or a quarter for a large one.

- **Copies under way count,** less what has arrived. So do the replicas that a node with an empty disk fetches by itself. They are added up by host,
  since nodes on one machine may share a disk. All of it follows from the roster and the last heartbeats, so a new leader of control knows it too.
- **The largest replica is placed first.**
- **A copy that no longer fits is given up,** and placed anew.
- **A replica that fits nowhere waits.** `status` has a warning with its size, and an alert fires. Memory that is short gives the same warning. Before, it gave none.

| Option | Verdict, by reasoning |
| --- | --- |
| Each part of a node reports its own bytes | Logs, archives, snapshots and identities would each need a counter, and share files by hard links. |
| Walk the group's folders, and count each inode once | Chosen. It also counts half-copied drafts. |
| Prefer the node with the most free disk | It would pile replicas on the largest machine, and its CPU with them. Room only rules nodes out. |

## On real processes

[`small-disks`](room-for-replicas/small-disks) runs five nodes, each on a small tmpfs. It sends 12 million events, which makes replicas of 48 to 131 MB, nearly fills each disk, and kills a
node under a light load. One run each:

| | Before | After |
| --- | --- | --- |
| 20 s after the kill, with 70 MB above each reserve | All was rebuilt. Two of four nodes were under their reserve, one with 18 MB left. | The ledger's 6 MB moved. Three logs waited, with the warning. No node was low. |
| With 200 MB above each reserve | | The three went to three different nodes. None was low. |
| A sixth node joins | | It got its share. Every total was exact, and the longest gap in acks was 87 ms. |

Giving up a copy is tested only against simulated nodes.

## A wrong guess

Sizes were first measured every 10 s, and free space with each heartbeat. Reading that again, the part of a copy that had arrived since the last walk was counted twice, so a fast
copy could have been given up although it fitted. A node now walks whenever its free space has changed by an eighth of the reserve, and reports both together.

## Limits

- Control does not foresee growth. In a cluster younger than its retention, a replica that fits today can fill the disk later.
- Old identities would give way, but count as taken. That errs towards waiting.
- A node whose own replicas fill its disk gives up its leaders, and no replicas.
