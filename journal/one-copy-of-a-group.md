# A group exists once

**Problem.** A member misses a move, and its two old peers lose their tombstones with their disks. The three are then [a majority of a configuration that is dead](bugs/B1-stale-node-revives-a-moved-log.md).
Yet an empty node must also rebuild [when no leader can tell it to](bugs/B88-empty-newcomer-never-rebuilds.md).

| Option | Against |
| --- | --- |
| Rebuild only on a view that control's leader has confirmed | Control itself may wait for that replica. |
| Rebuild once all nodes of the newest view have answered | In the bug they all had. |
| Take no leader from outside the placement | The second copy of control has a placement of its own. |
| Make no replica without two witnesses | `status` and `declare-current` would have nothing to show or to act on. |
| **Make it freely, and keep its gate closed while two are empty and one has data** | Two lost disks need an operator. |

A majority commits each change of members, so at most one member of a dead configuration has not heard of its end. Two members with data are therefore proof, and so is a partner that
vouches for a vote-out. From inside, the bug cannot be told from two lost disks, after which the third may lack entries anyway.

A rebuilt replica is given its witness's commit mark. That tells it from a founding one, and makes three rebuilt replicas say that entries are lost, where they would begin the group again.

**Wrong guesses.** The first rule counted every replica with no term as empty. All three simulations of the gate stalled within 340 seeds, and pass now that a founder that has never been led does not count.
Control's leader was first allowed to open such a gate. It knows where a group is, but not whether the last disk has every entry, so that would have kept a silent loss.

**What is left.** A stale member and an old copy of a second disk are two witnesses. They end only once they reach a node of the real group.
