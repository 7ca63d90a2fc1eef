# A handover restarted the count that votes a member out

Found by `chaos --acks stored --seed 11`, in `old_disk_beside_dead`. The fault has nothing to do with stored acks.

**How it showed.** One node froze. Another was restarted with an old or empty disk 16 s later, which should be safe after 15. One log then stood still for two minutes, until the frozen node was back. Nothing was lost.

**Cause.** A member is missed after 8 s of unbroken asking. The leader begins to ask once a follower is late, and the other follower joins in. Control had that log handed over 5.6 s after the freeze.
The old leader stopped asking at once, and the new one takes 1.2 s to find a follower late. So the old leader's count began again, and the vote was a moment from its end when the second node stopped.
With a handover every few seconds, nobody was ever voted out.

**Fix.** A replica that has called the roll goes on asking for 4 s, as one that joins in always did. The rule is unchanged: a member is missed only after 8 s of questions that it did not answer.

**Cost.** After an election, each replica asks its peers about four more times.

**Test.** `VoteOutTest.aSilentMemberIsVotedOutThoughTheOthersKeepHandingTheLeadOver`.
