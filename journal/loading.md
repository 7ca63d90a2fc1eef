# A replica that is useful before it has loaded

## The problem

A restarted node must be a useful replica within 30 s. On nine one-core machines at 400,000 events/s, 4 restarts of 21 had taken 32 to
35 s. Nobody had restarted a node at Meterline's size at all, and [the last entry](restart.md) ends by saying so.

That was the larger miss. Six 3-core machines, 200 partitions, 15 minutes of lateness and 2M events/s put 12 GB of identity files
on each node. One that had been down for 15 s took **74 s**, and its last replicas did not open for 45 s. Minutes are kept for 35
days, so in service the ledger's check of its history would have grown to tens of gigabytes as well.

Profiles of both sizes showed four costs.

| Cost | One core, 2M events/s, 37 s | Meterline, 74 s on 3 cores |
| --- | --- | --- |
| Peers had trimmed what it missed, so it copied snapshots and built its index twice | 2 s, and the tunnel's share | 20 s of CPU |
| Checking snapshots and building the index, before any entry was taken | 3 s | 53 s of CPU |
| The JIT compilers | 7 s | 17 s of CPU |
| The kernel clearing fresh pages, which is dear in these VMs | a quarter of all samples in a later profile | not measured |

## Options

| Option | Result |
| --- | --- |
| Peers keep their log while a replica is away | Kept. By itself only 37 to 33 s: replaying costs nearly what copying did, at 90 s of lateness. At Meterline's size, restarts beside peers that still trimmed took 27, 40 and 90 s. |
| Build the index in the background, at once | 32 s, no gain on one core. The work is the same, and it competes with catching up. |
| Catch up first, then load, then start workers | Kept. See below. |
| Store the index | Not built. It is 6 bytes an identity against 12, so the time still grows with the store, and it changes at random all over. |
| Only the first JIT compiler | 24 s against 28 to 35. But the loop that applies entries took twice the CPU, for good. |
| Higher thresholds for both compilers | Their CPU fell by a third. The restart did not get clearly shorter: 33 s against 28 to 35, and 18 to 36 against 21 to 37 on one machine. |
| `nice 10` for the second compiler's thread | Worse: 31, 38 and 60 s against 26, 26 and 37. Profiled code is slow, and it stays so for longer. |
| A young generation of 128 MB | 26.5 s once, and no gain in two more tries. |
| No huge pages | 36 s. |

With nearly the same build, one VM took 16 to 20 s at 2M events/s and, half an hour later, 26 to 30 s at 1.5M; its host was busier. So none of the single runs
above shows much less than a quarter, and the two builds were compared by turns. One node with a ledger replica, down for 15 s, at 1.5M events/s:

| | Until it acknowledges and votes | Until `current` |
| --- | --- | --- |
| Before | 36.7 and 34.6 s; a third run left no result | the same |
| After | 19.9, 18.9 and 24.4 s | 26.9, 26.4 and 30.2 s |

## What was built

A follower never looks an identity up, and never reads sealed history. So it now opens from headers alone, takes entries and votes.
`status` calls that `loading`. `caught_up` still waits for the rest, because a rolling restart that went faster could leave a group
with two replicas that cannot lead.

- **A loading replica can win an election**, if it alone has the last entry. It must, or that entry could be lost. It then brings
  the other follower up to date and asks it to stand. Ratis refuses a handover from a leader that is not ready, so we send its
  request to stand ourselves. The same serves a leader that is still replaying, which had left the ledger without one for 46 s after a
  power cut.
- **Followers must know that a peer is away.** Only the ledger's leader had put off its trim, but leaders change during an outage. The leader
  now names those behind in a field of Ratis's request that we had left empty, so earlier releases ignore it.
- **Damage is found later, but before `current`.** A mark on the disk makes the next start check first, in case unchecked damage is what
  killed the node.
- **Holding the workers back delayed `patch`**, which waits for every node. It no longer waits for one that leads nothing and is behind.

An independent review found no way to a wrong total, and five ways to lose time, four of which it reproduced on replicas or stores. A snapshot that was damaged before its
checksum was taken would have been reopened for ever. A file torn by a power cut closed the gate again after the replica had voted. A group
without a leader waited behind other loads. A move handed over to a loading replica. And a sealed store that failed to open kept its lock.
Its mutants also showed that my test of loading would have passed with an index that missed the newest identities: the test added more
afterwards, which repaired it.

## Wrong guess: that this was the whole miss

The first independent fault run on this build still had a restart of 33 s, and a window 5.2 s late when the ledger's leader froze. The
partitions had been `loading` after 12 s. The ledger was behind until 30.

It replays on one thread, which gets about a fifth of a busy core. Its snapshot was 56 MB, and it made a new one only after twice that in
log, so a start replayed up to four times what the outage had cost. And all three replicas wrote their snapshots at the same entry, just after a
window closed, which is when that leader froze. I did not prove that this was the late window's cause; a comparison of 140,000 differing rows, with two
exact divisions each, runs at the same moment and was a fifth of the thread's time in a profile.

Each replica now draws its own point, between half and all of the snapshot's size. Comparisons estimate before they divide. And a replaying leader
gives way after 0.8 s, where I had first chosen 2.

The next run, with three shards, had a restart of 36 s on a node that held two of them. Each shard's snapshot is small, so each waited for the fixed floor
of 64 MiB. The floor is now 16. In the same check, a ledger replica on a node that had just restarted won an election over a healthy one, since a ledger has
nothing to prepare, and a window was 6.6 s late. Now a replica stands last if its node is loading anything.

That check had failed a second machine four times while the first was loading, at Meterline's size. The loading replicas kept their groups going each time, with
gaps in acks of 1.7 to 3.1 s. I repeated it once after the last change, with the ledger's leader as the second: the gap was 1.9 s, and no window was over 0.4 s late,
though none fell due in that failover. `ElectionsTest` holds the order of standing, and `LoadersTest` the threads that urgent loads get.

The [last check](bugs-found-by-faults.md#three-checks-of-the-same-plans) had no restart over 30 s on the plans that had missed. At Meterline's size a node has
caught up in 9 to 29 s, and is `current` in 21 to 80.

## What it costs

- The ledger writes snapshots nearly three times as often, and a small one five times.
- Up to 3 minutes more log on the peers of a node that is away.
- An index is built on one core, so a cluster with fewer partitions than cores waits longer after all its nodes restart. With 6 partitions and 534
  million identities, three nodes on 16 cores came up in 8.9 to 10.2 s, against 8.1 to 8.8.
- Nothing for each event: 0.98, 0.98 and 1.08 CPU-seconds a million before, and 0.97, 0.98 and 0.98 after, by turns on 32 cores. That was
  before the change to the ledger's snapshots.
