# A partner that was declared gone returned, and sealed usage was lost

**Found by** a tester of the core, a model.

**Open.**

**How it shows.** C is voted out, B dies, C returns, and `declare-current` lets A and C go on. Later both lose power, and A its disk. B has been repaired, and is up before C. A and B go on alone, without what A and C had accepted.

**Cause.** B's disk still vouches for the vote-out, and the empty A believes it.

**Why no rule can prevent it.** Take a second history in which nothing happened after B died, but that A lost its disk. A is empty in both, B's disk is the same, and C is silent. The manual promises that the group goes on in the second,
so it does in the first. The only fix is to take back that promise, so that any empty disk beside a member that is out waits for an operator. That would stop many groups to guard against a declaration that was untrue.

**What was done.** `declare-current` says to wipe the missing machine before it starts again, and the manual lists the case as not survived.

**Not tried.** C could refuse a leader that lacks its committed entries, and so keep them for a repair by hand. The two histories can use the same terms, so positions alone do not show it.

**Test,** expected to fail: `VoteOutTest.aPartnerThatWasDeclaredGoneDoesNotGoOnWithAnEmptyDisk`.
