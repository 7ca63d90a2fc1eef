# `waive` exited 0, and freed no backfill that waited for the base

**Found by** a tester of release 0.5, a model.

**How it showed.** A guard's windows had sealed, and its base threw on a backfill. After `waive` the invoice was still refused.

**Cause.** The waiver looked only at guards with unsealed windows, and was done if it found none.

**Fix.** It also ends each guard whose base is stuck on one of its backfills. A waiver that finds nothing to waive is refused, unless it is a repeat.

**Cost.** All windows of that ramp lose their guard.

**Test.** `RecomputeRulesTest.aWaiverFreesABackfillOnWhichTheBaseFailsAndIsRefusedIfNothingWaits`.
