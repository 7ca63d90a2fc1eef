# After a full restart, a lack of descriptors deleted all sealed history

Found by the tester of the replication report's leads, a model.

**How it showed.** Clients took the free descriptors while all three replicas of the ledger checked their snapshots. Each deleted its own.

**Cause.** `Loading.run` condemned the snapshot for any `FileSystemException`.

**Fix.** Only damage counts, and the check is otherwise run again each second, with the cause in `status`. A damaged snapshot stays until a peer's has arrived ([the design](../last-good-copy.md)).

**Cost.** None.

**A regression.** The first fix replaced a snapshot only if a checksum failed. One that failed only its preparation would have been opened for ever, as a check of
the changed tests, by a model, showed. No such file is known. Now a file in which the preparation meets damage twice counts as damaged. Once is not enough, since the machine's own copy may be the bad one.

**Test.** In `LoadingTest`, `aPreparationThatLacksDescriptorsIsRunAgainAndCostsNoSnapshot` and `aSnapshotThatPassesItsChecksumsButNotThePreparationIsReplaced`.
