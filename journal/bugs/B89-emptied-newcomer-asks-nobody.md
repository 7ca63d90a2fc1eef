# A moved replica that damage had emptied asked nobody

**Found by** a tester of replication, a model.

**How it showed.** Beside a member that was voted out, a node rebooted with a bad bit in the first entry of a log that had been moved to it. That log had no leader, though its peer had every entry.

**Cause.** An invited replica learns its members from its log. With none, it waited for nobody, and only replicas that waited were told where their group is. With that fixed, the script still failed: Ratis lets a replica vote for nobody while its log names neither it nor the candidate.

**Fix.** Every replica is told. One whose log ends before it joined, and that has yet to catch up, votes at its gate, which then refuses that term to others.

**Cost.** None.

**Test.** `VoteOutTest.aNewcomerWhoseLogIsCutBeforeItJoinedVotesForItsPartner`, `MoveTest.aNewcomerThatDamageHasEmptiedAsksWhereItsGroupIsPlaced`, and `ControlPlaneTest.aReplicaThatWaitsForNobodyIsToldWhereItsGroupIs`.
