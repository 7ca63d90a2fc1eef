# `--tolerance` did not apply to distinct rows or backfills

**Found by** the tester of earlier leads, a model.

**How it showed.** Under `--tolerance 10`, a candidate that counted 99 users for 100 was stopped. So was one whose backfill of 0.5 became 1, in a row of 800.

**Cause.** A distinct meter stores a row for each member, and each was compared alone. A backfill's rows were compared alone too.

**Fix.** Under a tolerance, a first pass adds up each side's distinct rows as readers see them, and a member may differ if its whole row is within it.
Past 16 MiB of such rows in one comparison, about 60,000, members are compared alone as before.

A backfill is computed away from the ledger, and does not know its row's total. So if it is past the tolerance on its own, its log's leader reads the adjusted totals of the rows
that differ, and compares both sides on top of them. A pending window counts as the sum of its final smallest windows. Only that second comparison can roll back. The base bills such a
backfill either way, so that many small differences cannot add up.

**Rejected.** Billing it by the base with no rollback at all: a candidate that is wrong only on backfills would then finish its plan.

**Cost.** A comparison under a tolerance reads its rows twice. A step of a backfill that differs reads the buckets concerned of each of its guarded windows.

**Test.** `DifferencesTest.aToleranceAppliesToADistinctRowAndNotToEachMember`, `GuardingTest.aBackfillsDifferenceIsAShareOfItsWholeRow` and `TotalsSoFarTest`.
