# One flipped bit in an identity file was copied, and then all three replicas deleted the log

Found by the tester of replication and disks, a model.

**How it showed.** After a flip, a trim and two drains, the next merge met the damage on all three replicas at once.

**Cause.** The check before a trim passed over tables of tags, and over segments that had been read once. The receiver read neither. The remedy was to drop the snapshot and the log.

**Fix.** Every new segment and table is read whole before it enters a snapshot, and where it arrives. A replica with a damaged snapshot keeps its log and its vote ([the design](../last-good-copy.md)). So an invited replica no longer forgets its members that way either.

**Cost.** A copied snapshot's identity files are read once more.

**Test.** `DiskIdentityStoreTest.aFlippedBitAnywhereInASnapshotsSegmentOrTableFailsItsCheck` and `LastCopyTest.entriesSurviveDamageToTheSnapshotsOfBothReplicasThatHoldThem`.
