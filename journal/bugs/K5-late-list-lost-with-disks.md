# Replacing disks one at a time emptied the late list

**Found by** the authors, who wrote it down as a limit; the tester of known bugs, a model, showed it on a cluster.

**How it showed.** After three disks had been replaced, each once the cluster had caught up, 0 of 100 late events were listed, with `dropped` 0.

**Cause.** Nothing made a lost copy again. Also, a peer confirmed a copy from memory, a write was synced up to a second later, and a failed sync was only logged.

**Fix.** A node fetches its share from every member after each start, and after it has set a damaged store aside. A peer that missed a copy is told
to fetch. A copy is confirmed only once it is synced, and a failure passes it to the next peer. See [the design](../refusals.md#keeping-three-copies).

**A gap in the first try.** Only RocksDB's own checksums counted as damage, so a bad sector or a missing file kept `caught_up` false for good. The tester of these
fixes, a model, showed it. The store now also asks `DamageException`.

**Cost.** A request with a refused event waits for one more sync. Each start of a node makes every other read its lists once.

**Left.** The count in `dropped` is not copied, so it starts again with a new disk.

**Tests.** `RefusalsTest.refusalsOutliveEveryDiskOrNodeBeingReplacedInTurn` and `RefusalStoreTest.aCopyThatCannotBeWrittenIsNotConfirmed`.
