# One failed write of a vote ended a replica's elections

Found by the tester of reports, a model.

**How it showed.** After a start with no free descriptors, groups had no leader for good, and no node exited.

**Cause.** Ratis ends its election's thread if the term cannot be stored, and stays a candidate, which has no timer.

**Fix.** The replica reopens when that write fails. If it cannot, the node exits.

**Cost.** None.

**Test.** `LastCopyTest.aReplicaThatCouldNotStoreItsVoteStandsAgain`.
