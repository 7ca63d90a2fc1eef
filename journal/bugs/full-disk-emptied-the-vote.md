# A full disk emptied a replica's term and vote

**Found by** a model that read every error path of the log's files after W1. It was shown on the file, and not as a lost event.

**How it showed.** Under `prlimit --fsize=0`, storing a vote throws, and leaves `raft-meta` with 0 bytes where it had the last term and vote.

**Cause.** Ratis writes a temporary file, and renames it when the stream is closed, which also happens after a failed write. The replica then reopened in the same
process, took the empty file for damage, and went back to its snapshot's term. A comment said that the gate makes that harmless, but only a new process has a
closed gate. So the replica could have voted twice in a term, or followed a deposed leader.

**Fix.** `ReplicaFolder.storeVote` writes the file, and renames only what it has written and synced. And each run begins by raising the gate's floor to the highest term
that the process has answered for, which also covers a file that is damaged in another way.

**Cost.** After a reopening, a replica sits out the election of the term that it was in, as it does after a restart.

**Test.** `FullDiskTest.aVoteThatCannotBeStoredLeavesTheLastOneOnTheDisk` and `aReplicaThatReopensWithoutItsVoteRefusesTheTermsThatItHasAnsweredFor`.
