# Copysets

**Problem.** Any group that loses two replicas holds up every window. With a log for each node and ties scattered, a node shares groups with six others, and its failure may not overlap with any of theirs.
If three nodes shared all their three logs, it would be two.

## Measured

Against control's simulated nodes, with machines of 0.7 to 2 times the usual cost and logs of 0.8 to 1.6 times the usual traffic. "Busiest" is the busiest machine once control has had five minutes to even them out:
the mean of 20 seeds, or of 5 at 200 nodes. Most requests wait for every log, so that machine sets the pace. [variants.patch](copysets/variants.patch) has the variants and the loop, against the first draft.

| Placement | Partners at 12, 48 and 200 nodes | Busiest, % | Replicas moved, at 200 |
| --- | --- | --- | --- |
| Scattered, as before | 5.7, 6.0, 6.0 | 67, 71, 74 | 10 |
| All groups in closed threes | 2.0, 2.0, 2.2 | 70, 71, 80 | 15 |
| Logs in threes; control and the ledger scattered | 3.8, 2.8, 2.4 | 69, 73, 80 | 17 |
| At most two logs on the same three | 4.5, 4.0, 4.0 | 66, 71, 79 | 13 |

**The first guess was that it is free.** Closed threes failed seven of control's tests. A slow machine passes a leader on along a chain of nodes, and in a closed three that chain ends after two. The ledger's three nodes also had to
lead the log that only they held. Scattering control and the ledger left four failures, and the last row three, all on 12 or 48 nodes.

## Chosen

The third row, from 100 nodes on. Overlaps grow with the cluster: with a reboot of two minutes each month, arithmetic gives 3.3 a year on 1,000 machines, and one in six years on 48. So a small cluster keeps its even leaders.
At 1,000 nodes, with the ledger's shards, a node has 2.7 partners for 6.3. That is 2.3 times fewer, not the three that closed threes give. The price at 200 was six points on the busiest machine.

It only breaks ties, after hosts, zones and load, and copies no replica by itself. So a dead node's logs are still rebuilt on three nodes at once. A new node is given first the replicas that break a set, which mends it.

A cluster that has grown has about four partners a node with or without this, since a split leaves two logs on the same nodes. Regrouping it would mean copying whole logs, and was not built.
