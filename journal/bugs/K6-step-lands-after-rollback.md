# A step landed after a later rollback

**Found by** the tester of known issues, a model.

**How it showed.** `ramp set v2 100` waited in a frozen node. A rollback through another node was confirmed. The node thawed, and 1 sealed as 1,000.

**Cause.** A command said nothing of when it was sent.

**Fix.** Each request carries a revision of the config from no later than its sending. Control refuses it if a command on the same subject was done
since, or its token was revoked. A rollback counts even if it changed nothing. The command line and the console take the revision from the status that they have just
read. For a plain rollback or pause the node asks control's leader, unless the process has just stood still for a second: then it uses the revision from before the
pause. Log time was rejected as the mark, since a second is too coarse. No node can see a delay in the network, so any other command [must give `?revision=`](R9-command-without-revision.md).

**Cost.** One more call to control for a plain HTTP command. Of two commands on one subject that race, one may get 409. So may a good one in the two
seconds after its node thaws.

**Test.** `PrecedenceTest` and `SeenRevisionTest`, and `checkDelayedCommand` in `console.js`.
