# After `declare-current`, some invoices did not wait

**Found by** a tester of [that fix](BK5-declare-current-on-an-empty-disk.md), a model.

**How it showed.** Two nodes came back from old copies of their disks. While log time waited for `confirm-time`, an invoice of 200 events was complete with 100. And later invoices billed a VM whose stop was lost.

**Cause.** A node gave the ledger its doubt only at a tick. Levels passed over every flaw that an operator's word ends, which was right only for those of a restore.

**Fix.** A timer gives the doubt, and it reaches to the node's wall clock if that is later than log time. It also puts later levels in doubt.

**Cost.** With levels, later invoices too wait for `confirm-restore --corrections`, or for `confirm-levels`.

**Tests.** `GivenUpEntriesTest.invoicesUpToThePresentWaitAlsoWhileLogTimeStandsStill` and `LevelHistoryTest.aDeclaredDiskLeavesAllLaterLevelsInDoubt`.
