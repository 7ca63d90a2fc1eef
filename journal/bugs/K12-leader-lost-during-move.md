# A group elected nobody if its leader was lost in the middle of a move

**Found by** a review of [votes for strangers](../stranger-votes.md), a model, by reasoning. A simulation and `MoveTest` then showed it.

**How it showed.** A member was cut off, and the leader was lost between the two entries of a change. The other three ran, and elected nobody.

**Cause.** There were four. A member that was joining or leaving could have the best log, though it could not be elected. A newcomer got no stranger's vote even during the second change, when a majority knew it.
A move could end without the newcomer knowing that it had joined, so that it could later vote for no stranger. And Ratis lets a member that joins or leaves vote only once a leader has called it since it opened, so a restart during a change could stop the group too.

**Fix.** The leader sends a member that joins or leaves only what another follower holds. A candidate that is on the old side of a change may have a stranger's vote. Nobody leaves before the newcomer holds its own entry. A request for a vote starts such a member as a follower, by reflection.

**Wrong guess.** The hole was thought to lie only in the rule for votes. The case of the member that leaves needs no stranger at all. The simulation lacked the fourth cause, which showed when `MoveTest` failed on a busy machine.

**Cost.** While a group has four members, a commit that needs the newest takes a second round trip and sync. That lasts for a few entries. Each request with entries looks the members up.

**Test.** `MoveTest.aGroupOutlivesItsLeaderBetweenTheTwoEntriesOfAChangeThatAMemberMissed`, `MoveTest.noMemberLeavesBeforeTheNewcomerKnowsThatItHasJoined`, and `MoveSimulationTest`.
