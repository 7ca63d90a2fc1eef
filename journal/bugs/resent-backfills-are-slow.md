# Resent events become adjustments too slowly (open)

**Seen.** `simulator/simulate --lose-cluster 125` waits over 120 s for backfills to become adjustments. About one seed in 500 does. With more time every check passes, so no total is wrong.

**Cause.** A resend after a restore leaves about 200 backfills. They are recorded one step at a time, and each step waits for a worker. That seed drew steps of about one event, and workers that stall in a tenth of their runs.

**What was tried.** For a few minutes the wait went on for as long as 50 more were recorded in each 120 s. That loosened a limit of every simulated story, so it was taken back.

**What would fix it.** Backfills that gather like late events, and are recorded in bulk.

**Test.** `DisastersTest.aLargeResendBecomesAdjustmentsInTime` is expected to fail. A change that shifts the seeds can make it pass with no fix, and another seed fail.
