# The console could not look up the tenants `.` and `..`

Found by the tester of edge cases, a model.

**How it showed.** The look-up said that there is no such path, though the API served their totals.

**Cause.** The console put the name in a path, and a browser resolves dot segments, escaped or not.

**Fix.** `/v1/usage` takes the tenant in the query, and the console uses that.

**Cost.** One more route.

**Test.** `PeriodUsageTest.theTenantMayBeNamedInTheQuery`.
