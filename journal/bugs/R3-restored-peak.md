# A mend after a restore lost a right peak

**Found by** the tester of recomputes after restores, a model. [The first account](N-mend-loses-right-peak.md) left it open.

**How it showed.** The old cluster had backfilled peaks of 6 and 100 in two small windows, and restated the 6 to 3. The restored one backfilled a 7 and recomputed. Read by itself, the large window had the peak 7.

**Cause.** `Recount` dropped the backup's whole series from the large window if any part was restated, and the mend's `max` replaces.

**Fix.** `withPeaksOfParts` adds up each smallest part's adjustments by itself, and puts those amounts in the place of the dropped rows, with a count of 0, on both sides of the difference. Only the smallest size is read: every restatement covers it.

**Cost.** One table for each part that has such a series.

**Test.** `RecountTest.aMendKeepsABackupsRightPeakThoughAnotherPartWasRestated`. The test beside it had expected 7 for a `min` whose part was restated to 5. That was this bug too, and it now expects 5.
