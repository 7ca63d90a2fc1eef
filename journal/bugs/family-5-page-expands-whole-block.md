# A page of adjustments expanded a whole block

**Found by** a review of the code, by a model.

**How it showed.** A block of 12 MiB took 189 MiB as objects, whatever the page's limit. A sink would have asked each new leader of the ledger again. A restore did the same inside `apply`, only to count.

**Cause.** `AdjustmentBlock.adjustments` made every adjustment, and its callers dropped most.

**Fix.** It makes only those of the page, up to 2 MiB of stored rows. The check of a restore counts without keeping any. New blocks of backfills are [about 1 MiB at most](F18-large-backfill-stops-job.md).

**Test.** `BackfillerTest.aPageHoldsNoMoreThanItsBytesOfOneLargeBlock`.
