# One bad file cost a replica all its sealed history

Found by the reviewer of the code, a model.

**How it showed.** By reading: with a different flipped bit on each replica, a full restart deleted all three snapshots.

**Cause.** A damaged snapshot was deleted before any peer was asked.

**Fix.** It stays until a peer's sound one has arrived ([the design](../last-good-copy.md)). Each snapshot is read once a day. If all three are damaged nothing is deleted, `status` names the files, and the replicas serve what each can read. On a real cluster with a different flipped bit on each node, every window could be read, some after one 503, new ones sealed, and a backup succeeded. The three are not mended from each other.

**Cost.** Up to 16 MiB/s of reading on each node, until the day's round is done.

**Test.** `LastCopyTest.whenEverySnapshotIsDamagedAllIsKeptAndOneGoodFileMendsTheGroup` and `whenEverySnapshotIsDamagedMachinesThatCanBearItGoOnButAreNotCurrent`, and `SnapshotScrubTest`.
