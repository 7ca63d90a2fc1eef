# A partner that was declared gone returned, and sealed usage was lost

**Found by** a tester of the core, a model.

**Half open.** The second history still begins, but stops once it meets the first.

**How it shows.** C is voted out, B dies, C returns, and `declare-current` lets A and C go on. Later both lose power, and A its disk. B has been repaired, and is up before C. A and B go on alone, without what A and C had accepted.

**Cause.** B's disk still vouches for the vote-out, and the empty A believes it.

**Why no rule can prevent it.** Take a second history in which nothing happened after B died, but that A lost its disk. A is empty in both, B's disk is the same, and C is silent. The manual promises that the group goes on in the second,
so it does in the first. The only fix is to take back that promise, so that any empty disk beside a member that is out waits for an operator. That would stop many groups to guard against a declaration that was untrue.

**What was done.** `declare-current` says to wipe the missing machine before it starts again, and the manual lists the case as not survived.

The two histories can use the same terms, so positions do not tell them apart. The number of the vote-out does: `declare-current` raises it by 2³², into a new *era*, and C takes it over within a second. No format changes.

- A and B send C nothing while it is out. Once it reports a later era, they stop, and `status` says how to go on from C's disk. What they accepted meanwhile must be sent again.
- An empty A that hears C too ignores B's pledge, so no second history begins.
- If the group has moved off C, that keeps its files and warns. The group goes on.

The first try failed on real nodes. There A and C had voted B out, and A took that pledge up again, which ended the old one.

**Left.** The histories still mix if A reboots and meets C while B is down. C's files go if the group has left all the nodes that C knows, or is moved onto C's node again.

**Tests.** The two in `VoteOutTest` that begin with `aSecondHistory`. Expected to fail: `VoteOutTest.aPartnerThatWasDeclaredGoneDoesNotGoOnWithAnEmptyDisk`.
