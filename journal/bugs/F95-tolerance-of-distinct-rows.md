# `--tolerance` did not apply to distinct rows, and does not to backfills

**Found by** the tester of earlier leads, a model.

**How it showed.** Under `--tolerance 10`, a candidate that counted 99 users for 100 was stopped. So was one whose backfill of 0.5 became 1, in a row of 800.

**Cause.** A distinct meter stores a row for each member, and each was compared alone. A backfill's rows are compared alone too.

**Fix.** Under a tolerance, a first pass adds up each side's distinct rows as readers see them, and a member may differ if its whole row is within it.
Past 16 MiB of such rows in one comparison, about 60,000, members are compared alone as before.

**Still open.** A backfill is computed away from the ledger, and does not know its row's total. Billing it by the base with no rollback was rejected:
a candidate that is wrong only on backfills would then finish its plan. The guard errs on the safe side.

**Cost.** A comparison under a tolerance reads its rows twice.

**Test.** `DifferencesTest.aToleranceAppliesToADistinctRowAndNotToEachMember`. For backfills, `system-tests/known-issues/tolerance_stops_good_backfill.py` is expected to fail.
