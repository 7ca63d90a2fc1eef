# A move that was given up left a replica that kept all leaders from its node

Found by the tester of replication and disks, a model.

**How it showed.** A new node was killed as its first replica arrived, and started again 15 s later. It led none of its 10 groups after 150 s.

**Cause.** The invited replica never became a member, so it was never current, and leaders go only to a node whose replicas all are.

**Fix.** Only the replicas that the roster places on a node count.

**What is left.** The stray replica keeps its folder until its group's members next change, since only that proves that it will never be a member.

**Test.** `MembershipTest.aReplicaThatAMoveLeftBehindDoesNotKeepLeadersFromItsNode`.
