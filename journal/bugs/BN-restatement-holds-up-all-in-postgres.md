# One tenant's restatement held up every invoice from PostgreSQL

**Found by** a reader of the manual, a model.

**How it showed.** `sink --once`, the only proof that a period was ready, exits 3 during any restatement.

**Cause.** The schema did not know what invoices wait for.

**Fix.** `sizes.awaited` has the orders and waiting backfills by tenant. `period_totals` refuses just those. `--once` copies all else, and still exits 3, since readers of the view rely on that.

**Cost.** While a log does not answer, `period_totals` refuses its tenants, as `export` does.

**Test.** `SinkCorrectionsTest.oneTenantsUnfinishedRestatementHoldsUpThatTenantAlone`.
