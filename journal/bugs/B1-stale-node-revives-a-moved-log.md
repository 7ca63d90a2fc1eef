# A stale node revived a log that had moved

**Found by** a tester of replication, a model.

**How it showed.** One node was off while its groups moved away. Its two old peers were drained and wiped. When all three started, they ran a second copy of each group. Of 600 accepted events 308 were billed, and `status` was clean.

**Cause.** Only a tombstone says that a replica has left, and it goes with the disk. The two rebuilt their replicas on the stale one's report, and each gate had then heard from all the members that it knew. The stale replica was never told where else to ask.

**Fix.** [A rebuilt replica's gate stays closed](../one-copy-of-a-group.md) while another member is rebuilt too and only one has data. Every replica is told where control places its group, and one that is placed elsewhere asks there even while it leads. So the stale one and the two empty ones delete themselves, as does a second copy that 0.5.0 left running.

**Cost.** A group that really loses two disks now waits for `declare-current`. It used to go on, and could lose events in silence.

**Test.** `OneCopyTest`, and `ControlPlaneTest.aReplicaThatWaitsForNobodyIsToldWhereItsGroupIs`.
