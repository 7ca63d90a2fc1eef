# A restore after a jump of log time bills backfills twice

**Found by** a tester of clocks, a model.

**How it showed.** Log time was an hour ahead, and an event was backfilled. The restore left out the windows that had sealed too soon, and said to send their events again. The invoice was 201 for 101.

**Cause.** `Restoration.store` leaves out such a window's rows, but took every adjustment.

**Fix.** It leaves out the adjustments of those windows too, from cluster version 2.

**Cost.** Their positions are gaps in the feed.

**Test.** `RestoreTest.afterAJumpOnlyTheAdjustmentsOfRestoredWindowsAreTaken`.
