# Voting for a member that the voter has never heard of

**Problem.** `chaos --seed 7` left the ledger without a leader for good, with every node up. One member had been cut off while a replica moved, and the leader then came back with an
old disk. The newcomer had the best log, and needed the vote of the member that had missed the move. Raft says that a server votes whatever its own configuration is. Ratis refuses any candidate that
is not in it. The plain death of the leader does the same, and `MoveTest` now has that case. No total was wrong, and earlier releases have the same hole.

| Option | Verdict |
| --- | --- |
| Decide and store the vote ourselves | It needs more reflection, and a second copy of Raft's rules for votes. |
| Pass the request on in the name of the member that left | Unsafe: that member could stand in the same term, and would get the same vote. |
| Have the newcomer send the missing entries first | Only a leader may, and the voter's term may have passed the old leader's. |
| **Pass it on in the voter's own name** | Chosen. Ratis compares the logs, steps down, and stores that the term's vote is used. |

Ratis grants a name's vote again within a term, so the own name may be used only once for each. The request must begin a new term, only one is under way at a time, and the voter asks for no
votes of its own meanwhile. If the reply is lost, the newcomer stands again in the next term. Only a candidate with a longer log gets this, so a removed replica disturbs nothing.

**The first version was too generous.** A review found this by reasoning: a leader tells only the newcomer of a change, votes for it, and loses its disk. It rejoins through the other two, who have never heard
of the newcomer, and votes for one of them in the same term. The third then grants the newcomer's delayed request, and the term has two leaders. So a candidate now marks its requests once its configuration is
past any change, and only such a stranger gets a vote. A majority then holds an entry that names it, and the gate asks it.

## A leader that is lost during a change

That left [a hole](bugs/K12-leader-lost-during-move.md) between the two entries of a change. `MoveSimulationTest` was written before the rules were changed. It runs Ratis's rules for votes and changes, as read from
`VoteContext` and `LeaderStateImpl`, around the production `Gate` and `Membership`. The group keeps moving under cuts, reboots and lost disks, and at the end its leader is lost, mostly during a change.

| Rule left out | Of 20,000 seeds, those that elected nobody |
| --- | --- |
| None | 0 |
| A member that joins or leaves is sent only what another follower holds | 155 |
| A candidate on the old side of a change is marked too | 160 |

In 400,000 seeds nothing was lost, and one group stalled: its newcomer had been cut off just before its own entry, through a whole further move. A move now waits until the newcomer holds that entry.

A first run let a second disk be lost although an empty replica, which had left the group, had never caught up. In 10 of 400,000 seeds the two then elected a leader with a third that had missed the move.
That is past the limit on lost disks. The simulation has no tombstones, snapshots, pre-votes or old disks. It did not catch a rule that marks every stranger, so that mark still rests on the reasoning above.
