# The base billed a backfill that the tolerance allowed

**Found by** a tester of release 0.5, a model.

**How it showed.** Under `--tolerance 10`, a backfill that differed by 0.5% of its row was billed by the base: 10,100 for 10,050.

**Cause.** The row's total decided only whether to roll back. The biller was chosen by the backfill alone.

**Fix.** The total decides both. The ledger keeps what each row has used of its tolerance, or each backfill could use all of it again. See [the design](../guarded-backfills.md).

**Cost.** A new record in the ledger, from cluster version 2. Until then the base bills such a backfill.

**Test.** `GuardedBackfillsTest.aBackfillsDifferenceIsAShareOfItsRowsTotal` and `backfillsUseARowsToleranceOnlyOnceBetweenThem`.
