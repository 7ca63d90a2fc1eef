# A move that was given up left a replica that kept all leaders from its node

Found by the tester of replication and disks, a model.

**How it showed.** A new node was killed as its first replica arrived, and started again 15 s later. It led none of its 10 groups after 150 s.

**Cause.** The invited replica never became a member, so it was never current, and leaders go only to a node whose replicas all are.

**Fix.** Only the replicas that the roster places on a node count.

The stray replica also kept its folder, since only a later configuration proves that it will never be a member. Each new leader writes one. So a leader that such a replica has asked for 10 s, with no move under way, hands over.
Letting the replica delete itself on the roster's word was dropped: the move could have begun again meanwhile.

**Cost.** One planned handover. A stray that has restarted with no entry at all knows nobody to ask, and keeps an empty folder.

**Test.** `MembershipTest.aReplicaThatAMoveLeftBehindDoesNotKeepLeadersFromItsNode` and `MoveTest.aReplicaThatWasInvitedInVainDeletesItself`.
