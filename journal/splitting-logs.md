# Splitting logs

**Problem.** A log has one leader and three replicas, so a cluster founded with three logs cannot use more than nine nodes.
Founding it with many costs CPU all the time. It needs more logs as it grows, with no stop, and a resend must still meet its
original in whichever log now takes it.

## The design

All logs double at once. An event's log is its partition modulo the number of logs, so log `n` of `m` gives half of its
partitions to log `n + m`, and the whole layout stays one number. Splitting single hot logs would need a table in every
client. The count travels in epochs, so it reaches the ledger before the first tick that a new log can commit.

The parent keeps all that it has logged: events, parked events and unrecorded backfill. The new log starts at the split's
tick with no events. Audits and recomputes add up all logs, so nothing else has to move but the identities.

| How the new log gets its identities | Verdict |
| --- | --- |
| Through its own log, as entries | They can fill a quarter of a disk, and it would take no events meanwhile. |
| By asking the parent | Doubles the look-ups for a day, and ties the two logs' failures together. |
| One replica from the parent, then copies | It takes no events until the second copy is done. |
| Hard links, on each of the parent's three nodes | Chosen. Nothing is read or copied. |

These were weighed by reasoning, and only the last was built.

**Its first index is far above the parent's.** The first plan began it at the index of the parent's split entry. A replica
that replays that entry may already have merged identity files that reach past it, and the new log would then skip its own
first entries as known. Beginning at the number of logs times 2^40, any later state of the parent will do. So a replica is
founded whenever its node gets to it, also after a restart or from a copied snapshot, and no record of a pending split is
kept beside the log. For such latecomers the parent forgets nothing until control has ended the split, and for at least 120 served seconds.

**Founding must not be a way round the gate.** A node with an old disk would found the log a second time, and vote again.
Founding always behind the gate is safe, but then one dead node stops the new log. Control therefore notes which process ran
on each node before the split. It, or a later one in the same boot, can tell that its node has promised nothing, and only then founds without the gate.

**Order.** Replicas first spread over the new nodes, and only then do the logs split. A new replica needs as much memory as
its parent until `lateness` has passed, and the old nodes have just given up half of theirs. The first version split as soon
as the sixth node had spoken, with all logs still on three nodes.

## What was seen

The simulator splits once or twice in 40% of its seeds, under all of its faults. It models neither the gate nor moves.

| Planted mistake | Caught in, of 300 seeds |
| --- | --- |
| The new log lacks its parent's newest identities | 78 |
| The parent's leader goes on taking the new log's events | 147 |

Then real processes on one busy machine, one run each. A guarded ramp stood at 50%, and the Java client and HTTP each sent
3,000 events/s, a tenth of them resends. Every total was exact, in over 700,000 events a run.

| Nodes | At each split | Longest ack |
| --- | --- | --- |
| 3, 6, 12, 24 | Nothing | 2.7 s for the Java client and 3.6 s over HTTP. No window was over 2.7 s late. |
| 3, 6, 12 | All nodes killed: before any replica was founded, and then after one | Not kept |
| 3, 6, 12 | Two of a new log's nodes killed; and then one killed and its disk wiped | Not kept |

In the calm run the last two doublings came 17 and 16 s after the new nodes' start, with next to no data to copy. Growth to 48 separate
machines [was measured later](growth-measured.md); a split with many identities has not been.

**Two faults that only real processes showed.** The cache of Ratis's entries forgot them by counting up from the start of the
log, which an empty log gives as -1. At an index of 6 x 2^40 that stopped the node's ticker for good. And the answer that
tells of a split had no code on the wire. Gateways hid that, since they also learn of a split from their node, but the Java
client waited for ever.

## Limits

- Logs never merge, so a cluster that shrinks keeps them.
- The number of ledger shards stays as founded. So did `spread`, until it was [made to grow](tenant-spread.md#a-spread-that-grows).
- Between doublings, some nodes lead no log: with five nodes there are still three.
- The events of a new log wait for its first election.
