# The sink deleted the members of an expired window

**Found by** a reader of the code, a model.

**How it showed.** One tenant's backfill into it made every tenant's distinct count unknown.

**Cause.** The copier replaced the window's members with the nothing that the cluster had. A takeover deleted members too.

**Fix.** They stay, and only the backfilled tenant is refused. A takeover moves them to `superseded_members`.

**Cost.** None.

**Test.** `PeriodTotalsTest.aBackfillIntoAnExpiredWindowDeletesNoMembers`.
