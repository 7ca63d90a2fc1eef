# One tenant's backfill changed the price of another's

**Found by** a tester of release 0.5, a model.

**How it showed.** Two tenants backfilled in one request. One row was outside the bounds, and the other tenant was billed 1,000 for 900.

**Cause.** One forbidden row gave the base all of the step's rows in that window.

**Fix.** `GuardedRows` gives the base only the forbidden rows.

**Cost.** None.

**Test.** `GuardedBackfillsTest.oneTenantsForbiddenRowLeavesAnothersPriceAlone`.
