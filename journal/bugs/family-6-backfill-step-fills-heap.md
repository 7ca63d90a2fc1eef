# A backfill just under its limit could fill each node's heap in turn

**Found by** a review of the code, by a model. It was not shown on a running cluster.

**Cause.** A step held several copies of up to 16 MiB for each window size, and the ledger joined its slices in a doubling buffer inside `apply`.

**Fix.** A step's rows are [at most 1 MiB](F18-large-backfill-stops-job.md), unless it has one event. The ledger measures the slices first and copies them once, which also helps with entries that release 0.3 logged.

**Test.** `BackfillerTest.anEntryWithTooManyRowsIsRecordedInPartsAndEachEventOnce` bounds what the ledger takes in at once.
