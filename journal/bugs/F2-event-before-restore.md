# An event before the restore ended the ledger at every start

Found by the tester of the operator's tools and, apart, the tester of connectors, each, a model.

**How it showed.** A cluster that awaited its restore accepted an event. When its window was due to seal, every replica of the ledger threw, and did so again at each replay.

**Cause.** `WindowBook.settle` built the stored header with the readers' helpers, which give no epoch and no seal for a window that the restore hides.

**Fix.** The stored header comes from `Progress` alone, and only reads hide the window. The entry that threw now applies, so folders in the crash loop open. Such a window cannot be one of the backup's: those were due before the founding.

**Not chosen.** Keeping hidden windows live until the restore ends: their rows would pile up for as long as it is awaited.

**Cost.** None.

**Test.** `RestoreTest.aWindowThatSealsWhileTheRestoreIsAwaitedIsHiddenAndKept`. `LedgerHistoryTest` also replays the simulator's troubled logs into a ledger that awaits its restore throughout. The simulator itself still runs no restore.
