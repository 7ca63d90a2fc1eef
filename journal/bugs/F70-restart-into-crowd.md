# After a full restart, a lack of descriptors deleted all sealed history

Found by the tester of the replication report's leads, a model.

**How it showed.** Clients took the free descriptors while all three replicas of the ledger checked their snapshots. Each deleted its own.

**Cause.** `Loading.run` condemned the snapshot for any `FileSystemException`.

**Fix.** Only damage counts, and the check is otherwise run again each second, with the cause in `status`. A damaged snapshot stays until a peer's has arrived ([the design](../last-good-copy.md)).

**Cost.** None.

**Limit.** A snapshot is now replaced only if the machine's own check fails. One that passes its manifest and that check, and fails only its preparation, is opened again and again.
No such file is known, and `LoadingTest` no longer covers one.

**Test.** `LoadingTest.aPreparationThatLacksDescriptorsIsRunAgainAndCostsNoSnapshot`.
