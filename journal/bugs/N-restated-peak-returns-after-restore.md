# A restated peak came back after a restore

**Found by** the tester of restores, a model.

**How it showed.** A cluster restated a backfilled `max` from 5,000 to 5, and was restored within the large window. The new one took a backfill of 7 and recomputed. The invoice's peak was 5,000, beside a right sum.

**Cause.** The old cluster could restate only the small window, so the large one kept the 5,000. Periods leave that adjustment out. The mend of the large window folded it into its own replacing `max`, which periods count.

**Fix.** For an incomplete window, `Recount` leaves out the backup's `max`, `min` and `latest` of each series that the backup restated in a smaller window. It does so on both sides of the difference.

**Not chosen.** Leaving out all of the backup's adjustments. A window that is read whole would lose a right peak.

**Test.** `RecountTest.aMendReplacesJustThePeaksThatTheOldClusterRestatedInSmallerWindows`.
