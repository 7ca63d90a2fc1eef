# A restore moved every patch of levels back to the start of the open large window

**Found by** a tester of the operator's tools, a model.

**How it showed.** A stopped machine billed for ever, 4,200 for 0. In another run, backfilled stops missed their level: 1,000 for 107.

**Cause.** The restored epochs had no recomputes, and made up for that with earlier patches, also for windows that had sealed.

**Fix.** Patches keep their times, and each finished recompute is kept as an order that only levels heed. A patch still moves where [invoices wait for it](BK29-restore-reprices-patched-windows.md).

**Cost.** None.

**Test.** `RelivedEpochsTest.aRecomputeGivesItsLevelsOnlyToTheWindowsThatItReached`.
