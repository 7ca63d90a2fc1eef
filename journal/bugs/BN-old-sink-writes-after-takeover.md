# The old cluster's sink stored windows after a takeover

**Found by** a reader of the code, a model.

**How it showed.** It stored a page of the old cluster's windows before it stopped.

**Cause.** It checked who owns the schema only when it moved its position.

**Fix.** Each window's transaction checks.

**Cost.** One query for each window.

**Test.** `PeriodTotalsTest.aSinkWhoseSchemaAnotherClusterHasTakenStoresNoWindow`.
