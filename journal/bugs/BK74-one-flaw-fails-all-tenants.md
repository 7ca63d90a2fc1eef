# One tenant's flaw failed every tenant's invoice in PostgreSQL

**Found by** a reader of the code, a model.

**How it showed.** `period_totals` refused tenants that `export` billed. Behind a pooler, another program's temporary `feed` also hid the sink's.

**Cause.** `missed` had no tenants, and SQL could not tell a tenant's bucket. Temporary tables come first in a search path that does not name them.

**Fix.** `missed.tenants` has names and buckets, and `bucket_of` hashes as the cluster does. `period_totals` reads `missed` itself, so a long span costs it nothing. The path ends with `pg_temp`.

**Cost.** The view cannot see a query's tenant, so it still fails for all, and still pays for long spans.

**Test.** `SinkCorrectionsTest.aFlawInSomeBucketsHoldsUpNoOtherTenant`, `PeriodTotalsTest.anotherProgramsTemporaryTableHidesNoneOfTheSinks`.
