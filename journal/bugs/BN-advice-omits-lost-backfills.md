# The way out of a doubt left out backfills that were lost with a cluster

**Found by** a tester of 0.5.0, a model.

**How it showed.** A stop was backfilled after the last backup, with an earlier time. The operator resent the keys with an event since the named time, and confirmed. The machine billed 64 for 0.

**Cause.** The advice went by event times alone.

**Fix.** It also asks for every key that was backfilled or restated since, whatever the event's time. The restored cluster cannot know which those are.

**Cost.** None.

**Test.** `LevelsInDoubtTest.noReadCallsAWindowAfterALossFitForAnInvoice`.
