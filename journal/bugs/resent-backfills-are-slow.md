# Resent events became adjustments too slowly

**Seen.** `simulator/simulate --lose-cluster 125` waited over 120 s for backfills to become adjustments. About one seed in 500 did. With more time every check passed, so no total was wrong.

**Cause.** A resend after a restore leaves about 200 backfills. They were recorded one step at a time, and each step waited for a worker. That seed drew steps of about one event, and workers that stall in a tenth of their runs.

**What was tried.** For a few minutes the wait went on for as long as 50 more were recorded in each 120 s. That loosened a limit of every simulated story, so it was taken back.

**Fix.** Three portions are computed at once, so the others go on while one run stalls, and one step takes all that are ready. See [backfills in bulk](../backfills-in-bulk.md). The simulator's limits on a run's rows and its stalls are as they were.

**Test.** `DisastersTest.aLargeResendBecomesAdjustmentsInTime`. Any change shifts that seed, so `BackfillerTest.aStalledRunDoesNotKeepTheNextOnesFromBeingComputed` pins the mechanism.
