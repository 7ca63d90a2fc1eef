# A guard's repair made invoices wait for a window that it had left alone

**Found by** the tester of guards, a model, by reading.

**How it showed.** With a short retention, a large window opened under `ramp set` and got a backfill. A guarded plan of the same version followed, and was repaired. Sealed `usage` of that window then answered 503.

**Cause.** The repair had no log for the unguarded window, and left its rows as they were. The ledger still listed its backfills to be restated, which needs the same log.

**Fix.** Such a window keeps its backfills too. The order says so in a new field, so older ones do what they did. Unguarded windows that a guard's log covers are replayed: see K10.

**Cost.** That window's invoice has what the candidate computed, as after any rollback with no guard. The trail names the gap.

**Test.** `FenceTest.aRepairListsNoBackfillOfAWindowThatItHasNoLogForUnlessItsOrderIsOlder`.
