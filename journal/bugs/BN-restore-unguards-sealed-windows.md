# A restore took the guard from windows that had sealed before `waive`

**Found by** a tester of the operator's tools, a model.

**How it showed.** The candidate billed a backfill into such a window unchecked: 1,000 for 1.

**Cause.** The restored epochs had no waivers, and one lost its guard if its last window had.

**Fix.** Guards and waivers are restored as they were.

**Cost.** None.

**Test.** `RelivedEpochsTest.theWindowsThatHadSealedAtAWaiverKeepTheirGuard`.
