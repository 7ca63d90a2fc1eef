# A guard's repair left a bad candidate's rows fit for an invoice

**Found by** the authors, models, who listed it as a limit.

**How it showed.** An unguarded window whose log was gone kept the rows of a build that the guard had just replaced. Only the trail said so.

**Cause.** The ledger noted nothing of the windows that a repair did not reach.

**Fix.** Those cells get a flaw. A recompute that reaches them ends it, and so does a restatement.

**Cost.** From cluster version 2, their invoices are incomplete, and without an archive they may stay so. Windows still seal while a base's patch is refused, since a refused command must change nothing.

**Test.** `UnfinishedRecomputeTest.aRepairLeavesIncompleteTheUnguardedWindowsThatItHasNoLogFor`.
