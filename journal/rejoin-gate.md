# The rejoin gate

## The problem

Raft assumes that a disk remembers. If A and B hold an entry, B returns from an older copy and A is away, then B and C elect
a leader without the entry. In a trial Ratis lost 300 of 300 acknowledged entries that way. A replica cannot detect this from
its own disk, because an old disk is a perfectly consistent one.

## Options

A random model of three replicas, with one bad disk, ran 500,000 times for each:

| gate | runs that lost data | runs that stalled with all three up |
| --- | --- | --- |
| None | 78,941 | not recorded |
| Ask both peers once, and keep the best report as a floor for votes | 0 | 3,114 |
| Keep asking, and replace the floor with each full round | 0 | 0 |

The stalls come from a floor on an entry that was never committed and later vanished. The third row was built. Only the
log's floor is replaced: the floor on terms stays as first heard, or a round would see a candidate's new term and refuse it.
The price is availability: a replica that restarts while another is down waits for it.

With the gate forced open, `RejoinTest` elects a leader that lacks acknowledged entries, for both an old and an empty disk.

## Moves

An old disk names old peers, who may agree with it. So reports carry member lists, the gate follows the newest, and a removed
replica leaves a tombstone.

An invited replica's id is its node and one more than the index of the leader's committed configuration. That is unique
without randomness, and a repeated move reuses the half-filled replica. It also gives the test for removal: a committed
configuration at or past that index which lacks the id. "The newest list lacks me" would be wrong, since a newcomer could
then delete itself on seeing a list from before its invitation.

Reading Ratis showed that a new leader's first entry keeps only the new side of a joint configuration. For ABC to ABD that
jumps between majorities that need not overlap. This was not reproduced. Moves go through ABCD instead, where they do overlap.

## What the tests found

- Ratis closes a replica that stands for election while its configuration lacks it. The host took that for a fault and
  stopped the node, which is what a live replica would have done to it on being moved away.
- Ratis discards votes from empty logs, as its own guard against wiped disks. With one follower wiped and the leader's
  snapshot found damaged, the one replica with all the data could not be elected. The gate makes such votes safe, so they count.
- Seeded random faults (4 seeds, 40 faults each) stalled once. A node had left a group and returned, and then got its disk
  from before leaving. The old replica removed itself, but only a leader's call would have created its successor, and the
  others were waiting at the gate for that successor. Now removal starts a rejoin.
- That fix made the seed pass, and was incomplete: the direct test of the same story still hung. After a full restart nobody
  knows what is committed, so the old id was never proven dead. A list that names the same node under a later id now proves it.

## A restart within one boot

With one machine dead, any restart of a second stopped their groups until an operator came. A replica now notes its term and last
entry in a mapped page under `/dev/shm`, before each vote and acknowledgement. A start that finds that entry on its disk has
forgotten nothing. These were reasoned, not measured:

- **When to note an entry.** Noted before its write, a kill leaves the disk behind the note, and the replica then waits for nothing. So it is noted after its sync,
  and before anyone can count that copy. With [a log of our own](own-log.md), that is one place for leader and follower.
- **The note alone is not enough.** A machine can be replaced under the same name, and come back with a disk and a note that agree with
  each other. So each start without proof draws an incarnation, which the gate's questions carry to every peer, and a proof needs one peer that
  knows no later one. That costs no availability, since a quorum needs a peer anyway. `SameBootTest` has this case.

## The gate in a simulation

The main simulator has one abstract log for each group, and no votes, so it cannot carry the gate. `GateSimulationTest` runs three voters instead. Each is
textbook Raft around the production `Gate`, `Promises` and `BootRecord`. A seed decides lost, late and reordered messages, cuts, kills, power cuts, old and
empty disks, a forgotten vote, wrong clocks, and machines that are replaced and come back with their disk and memory. Each run ends with one machine dead: restarts
within one boot must go on, and a rebooted, old or empty replica must wait.

It found three faults in the gate, which no test on real processes had:

| Found | Seeds | Fix |
| --- | --- | --- |
| **Two leaders in one term.** A replica counted as caught up by its log alone, while only its gate's memory knew the highest term. The candidate of that term then lost its disk, asked, and stood in it again. | 7 of 10,000 | It has caught up only once its disk has that term. The term's file now has its folder synced too. |
| A dead process's last question arrived late, and replaced a later incarnation. The run only waited for nothing, but by reasoning an old machine could be vouched for in that way. | 1 of 10,000 | Incarnations grow, and peers keep the highest. |
| A machine that came back kept what its old record said of its peers, and made them wait. | 1 of 2,000 | It drops that. |

The first showed only once each seed drew its own rates of faults and elections. With fixed rates 10,000 seeds had passed it by, and a gate that reused terms was caught once.

In 200,000 seeds the gate now lost nothing, and always recovered with three machines. In one of them a restart waited for nothing: the replica had begun a start on another
machine, of which only one peer had heard.

Each flaw below leaves out or overrides one call to the gate. The test demands that each is caught. These counts date from before two followers could commit without the leader's disk; the 200,000 seeds ran after.

| Flaw | Of 20,000 seeds, those that lost a committed entry or had two leaders | Those caught only by a rule on waiting |
| --- | --- | --- |
| It starts open | 12,801 | 7,199 |
| It waits for nobody | 3,752 | 16,248 |
| It votes for a worse log | 420 | 0 |
| It votes again in a used term | 5 | 0 |
| It trusts the record without checking the disk | 51 | 10,058 |
| It trusts the record without asking a peer | 213 | 0 |
| It notes no entries | 36 | 4,318 |
| It notes no votes | 57 | 0 |
| It keeps no record | 0 | 7,556 |

## A replaced process that still runs

A machine that is cut off cannot be stopped, and its gates stay open. Its successor's gate opens only once every peer has noted the new incarnation, so from then on the peers can refuse the old one.

- Each vote, entry, confirmation of a read and reply names its sender's incarnation. A request is checked before and after it takes effect, since the successor may get its report in between.
- Peers store the latest incarnations and pass them on in their reports. So neither a reboot of both nor a lost disk forgets them.
- A peer notes an incarnation only from the address that it has for that node, or once no such replica answers there. Otherwise the old machine would push its successor out by booting.
- An outdated process goes back behind the gate only when a peer calls it, which shows that it holds the name again. It is then an old disk like any other.

With negative seeds the simulation leaves replaced processes running, and sends each peer's calls to either. Without the fence, or without the stored file, it elects a leader that lacks committed entries. With both, 5,000 such seeds lost nothing.

## Not shown here

The simulation has three fixed members and no snapshots, and its voters are not Ratis. That the host calls the gate where the voters do is shown only by
`RejoinTest`, `SameBootTest` and `RestartBesideADeadNodeTest`. With wrong clocks it checks only safety and recovery, since a late question can
then make a restart wait.
