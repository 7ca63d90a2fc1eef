# After a disaster, the invoice left out minutes that the backup had

**Found by** a tester of clients and connectors, a model.

**How it showed.** A backup was taken in the middle of a large window. After the restore, a span exported 0 where a part of it exported 2,000.

**Cause.** A period is read from the largest windows that fit. An incomplete one holds only what the new cluster accepted, though smaller windows in it were sealed and restored.

**Fix.** `export` and `usage` read an incomplete window from the next smaller size. If those have expired they keep the large one, since refusing would leave the period with no invoice.

**Test.** `ReadsTest.anIncompleteWindowGivesWayToSmallerOnesUnlessThoseHaveExpired` and `PeriodUsageTest.anIncompleteHourIsReadFromItsMinutesUnlessThoseHaveExpired`.
