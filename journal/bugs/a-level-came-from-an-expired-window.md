# A level came from an expired window that a restatement had passed over

**Found by** seed 2338 of `simulate --lose-cluster` at 58545adb, before its cluster was lost. The fault is in 0.6 too.

**How it showed.** An invoice that began inside a large window billed a level at 3,220, where a restatement had made it 35,420. The whole large window was right.

**Cause.** Four things met. The start was backfilled from before the cluster's founding. Its small window had expired, and the edge of expiry lay inside a large window, since no build had had levels when it was drawn.
A restatement passes over expired windows. And a read that depends on an expired window answers 410, but windows from before the founding are never read, only their adjustments. So nothing noticed.

**Fix.** If such a small window has adjustments, and any build defines a level, `LevelRead` asks whether the first of them has expired, and answers the same 410.

**Not chosen.** Reading all those windows would cost every read of imported history a call, and refuse spans that have no event to lose.

**Test.** `RestatedLevelsTest.aSpanFromBeforeTheFoundingIsRefusedIfARestatementPassedOverTheStartOfItsLevel`.
