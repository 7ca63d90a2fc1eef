# A backfill beside a late start ended its level, or stalled invoices

**Found by** a tester of later fixes, a model.

**How it showed.** A backfill of 4 at the instant of a late start of 8 billed 0 from then on. One that came once the log was gone made every later invoice wait, if its bucket also had a start in time.

**Cause.** Both came with the rule that [a backfill from before a patch starts nothing](BN-late-start-outlives-its-stop.md). The fold asked only whether the winner of a tie was a backfill. The search took a start that it had already dealt with for a new one.

**Fix.** The fold asks that of all the steps at that time. The search needs the log for such a start only if its own order has failed.

**Test.** `UnsureLevelsTest.aBackfillThatTiesWithALateStartLeavesTheSmallerAmount` and `aBackfillBesideAStartThatWasSearchedForNeedsNoLog`.
