# One bad file cost a replica all its sealed history

Found by the reviewer of the code, a model.

**How it showed.** By reading: with a different flipped bit on each replica, a full restart deleted all three snapshots.

**Cause.** A damaged snapshot was deleted before any peer was asked.

**Fix.** It stays until a peer's sound one has arrived ([the design](../last-good-copy.md)). If all three are damaged nothing is deleted, the group stops, and `status` names the files.

**Cost.** None.

**Test.** `LastCopyTest.whenEverySnapshotIsDamagedAllIsKeptAndOneGoodFileMendsTheGroup`.
