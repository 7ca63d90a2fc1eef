# A mend after a restore loses a right peak

**Found by** the tester of recomputes after restores, a model.

**How it shows.** The old cluster has backfilled peaks of 6 and 100 in two small windows, and restates the 6 to 3. The restored one backfills a 7 and recomputes. Read by itself, the large window has the peak 7. The period has the right 100.

**Cause.** `Recount.withoutOutdated` drops the backup's whole series if any part was restated, and the mend's `max` replaces. It came with the fix of [a worse bug](N-restated-peak-returns-after-restore.md), which made periods wrong.

**Fix.** It stayed open in 0.4, and is [fixed now](R3-restored-peak.md).
