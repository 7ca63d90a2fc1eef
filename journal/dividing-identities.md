# Dividing identities at a split

**Not built.** This weighs the ways, so that the work can start from here.

**Problem.** A [split](splitting-logs.md) gives the new log all of its parent's identities, since a fingerprint does not say which half it belongs to. Both then hold them until they expire.
So control refuses to split once a node is 44% full, and growing from three half-full nodes to six gave 1.44 times the room.

## The room that each way gives

By arithmetic, for three equal logs on three nodes that grow to six, in three zones. A zone then packs three parents and three children onto two nodes. The figure is how many identities the cluster
holds when its first node is full, as a multiple of what three nodes hold. It assumes [placement by growth](room-follows-growth.md), and that nothing expires meanwhile.

| Full at the split | 0% | 25% | 50% | 75% | 100% |
| --- | --- | --- | --- | --- | --- |
| No split: one node of a zone keeps two logs | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 |
| Copy, as today | 2 | 1.75 | 1.5 | 1.25 | 1 |
| The child starts empty, and asks its parent | 2 | 1.92 | 1.83 | 1.88 | 2 |
| The same, with two splits at once | 2 | 1.96 | 2 | 1.95 | 2 |
| Identities carry their partition, and are divided | 2 | 2 | 2 | 2 | 2 |

Copying gives `2 − f`, which is near the 1.44 that was measured. Asking leaves the parents larger than the children, and three parents do not go evenly onto two nodes. It is worst at 60% full, with 1.8.

## What each costs

| | The child asks | Identities carry their partition |
| --- | --- | --- |
| Every event, always | Nothing | A partition depends on the bucket, the id's hash and the width, which can change later. So it takes the bucket and some bits of that hash: about 3 bytes on 11, in files, hints, renewals and backups. |
| For `--remember` after a split | Half of all events wait for a second log, and take a second look-up. A parent that is down stops its child too. After two splits, a quarter ask two logs. | Nothing |
| At the split | Nothing is linked, read or loaded | Every file is read and written again, and every filter solved again: 34 bytes of disk traffic an identity, or 590 GB for a full node of 32 GB. Until then both halves need the whole filter. |
| Identities from before the change | Work | Must be copied as today, so a cluster that upgrades because it is full gains nothing for a day |
| The gap in acks | An election of an empty group | The child must first load an index |
| New rules | Few: widening has them, in `Inquiry`, `Recall` and `Successors`, and the simulator checks them | A new format |

**Asking is the better one.** It costs nothing in a cluster that never grows, works on stored data, and makes the split itself free, which is what lifts the refusal and shortens the gap. Its price is a day of slower acks,
which [stored acks](inbox.md) hide. Alone it misses 1.9 by a little between 30% and 80% full. Splitting twice at once mends that, for the CPU of more logs.

## What asking must get right

- **The question names the split.** A parent answers only once it has applied it, as `Recall` does for a widening. From then on it accepts none of those identities, so any replica's answer is final.
- **Former logs compose.** An event's former homes are those under every earlier pair of a count of logs and a width, not under each alone. A child of a log that was widened must ask for its parent too.
- **The parent forgets no faster than its child serves,** as in `Successors`. That replaces the 120 s in which a parent forgets nothing.
- **A renewal** of an identity that only the parent holds must be logged in the child.
- **A child must not claim to remember.** Its `forgotten_through` and `remembered_since` come from its parent until it stops asking. Late lists, backfills and `may_have_counted` go by them.
- **A backup's identities** are restored by log, so the new cluster must go on asking, or be given each parent's identities in its children.
- **A cut of snapshots** must hold a parent that has applied the split, if it holds the child.
- The epoch of the split says which way it went, since splits from before cluster version 3 copied.
