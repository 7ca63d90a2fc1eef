# "Too many open files" made replicas delete their logs

Found by the tester of replication and disks, and the tester of reports, a model.

**How it showed.** Idle HTTP connections took the last descriptors under `ulimit -n 1024`. Replicas logged that a snapshot was damaged, and deleted it and the whole log. Totals were then wrong.

**Cause.** The readers of identity files wrapped every `IOException` in `DamagedFileException`, and the replica dropped its snapshot on that word. The ports took 20,000 connections whatever the limit.

**Fix.** One function decides what damage is ([the design](../last-good-copy.md)). After another error a leader leads afresh half a second later, and a merge or a load is tried again. A replica checks its snapshot itself before it gives it up. The HTTP port and the clients' port share a limit that leaves descriptors for storage, and that is applied at `accept`.

**Wrong turns.** The old check of the count, in the channel's initializer, could not be reused: Netty accepts up to 1,024 connections before it shows the first.

**Cost.** Under `ulimit -n 1024` a small node takes 352 connections, and says so in its log.

**Test.** `DiskIdentityStoreTest.aFileThatCannotBeOpenedIsNeitherTakenForDamageNorDeleted`, `DamageExceptionTest`, `ConnectionLimitTest` and `DescriptorsTest`.
