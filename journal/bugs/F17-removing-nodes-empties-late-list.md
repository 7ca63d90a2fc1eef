# Replacing nodes by the book emptied the late list

**Found by** the tester who checked a record of clients' requests, a model.

**How it showed.** After each founder had been drained, stopped and removed in turn, 100 listed events were gone, `dropped` was 0, and `late bill` exited 0.

**Cause.** A refusal was copied once, when it was made. A drain moved only replicas.

**Fix.** Each refusal names the node that made it, and belongs on the first three keepers from that name. A node fetches what belongs on it
whenever that stretch of names changes, and `caught_up` waits for it. [The design](../refusals.md#keeping-three-copies) has the alternatives.

**Cost.** The store's values are now format 3, and a few bytes longer.

**Tests.** `RefusalsTest.refusalsOutliveEveryDiskOrNodeBeingReplacedInTurn`, and
`MembershipTest.theClusterHasNotCaughtUpWhileANodeLacksTheRefusalsOfOneThatIsUp` in `core`.
