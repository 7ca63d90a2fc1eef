# A recompute billed a candidate's backfills at the base's price

**Found by** a tester of release 0.5, a model.

**How it showed.** Under bounds of -20%..0%, a discount was patched from 10% to 15% with `--recompute`. The invoice was 1,085 for 935.

**Cause.** The mend gave the base every meter that was not free to differ by any amount, and compared nothing.

**Fix.** Under a tolerance or bounds the mend computes both sides, and `GuardedRows` judges each row, as for a new backfill. See [the design](../guarded-backfills.md).

**Cost.** Such a mend replays the log twice. It is refused if one distinct row that differs does not fit the heap.

**Test.** `GuardedBackfillsTest.aRecomputeBillsTheBackfillsAtTheOwnersNewPrice`.
