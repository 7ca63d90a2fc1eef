# An invoice ignored a lost backfill from before the founding

**Found by** seed 15579 of the simulator.

**How it showed.** The first job had no levels. A build with one restated a span that began before the founding, and so billed that span's backfills. One of them, a start, was still waiting at a backup.
The restored cluster gave an invoice for the next window without its level.

**Cause.** Flaws and unfinished corrections before the cluster's first window counted for later levels only if the first job defined some.

**Fix.** They also count if a build with levels has restated such a time.

**Test.** `LevelHistoryTest.aRestatementFromBeforeTheFoundingLetsBackfillsSetLevelsThere`.
