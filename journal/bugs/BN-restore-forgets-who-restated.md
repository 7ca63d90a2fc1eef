# After a restore, the owner billed backfills into a restated window

**Found by** a tester of the fixes to restores, a model, in a checked record of traffic. No release had it.

**How it showed.** A window was restated at the price 7. After a restore from an archive, a backfill of 1,000 into it cost 1,000. It hit each log's first step of backfills.

**Cause.** A restore now logs backfills that are billed already, before the ledger's part has ended. At the first of them, `Backfiller` asked how its log stood, and heard of no heads.
It never asked again. The ledger knows an outdated step by its newest head's number, but that is 0 for a lost cluster's heads, as it is for none.

**Fix.** A leader that was given a cursor past its log's end asks again before its first step.

**Cost.** One more call for each log in a restore.

**Test.** `BackfillerTest.theFirstBackfillAfterARestoreIsComputedByTheVersionThatTheLostClusterRestatedWith`.
