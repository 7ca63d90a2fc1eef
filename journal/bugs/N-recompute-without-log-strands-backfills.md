# A recompute from a guard's rows left backfills that nothing could restate

**Found by** the review of the code, a model.

**How it showed.** After a ramp with `--expect-diff` or `--tolerance`, `rollback --recompute` was accepted though the log no longer had a window's events. By the code, its invoices then waited for `restate --abandon`.

**Cause.** A guard's rows stood in for the log. They put the window's totals right, but such a guard lets the candidate's backfills differ, and restating them needs the log.

**Fix.** An operator's recompute of such a window is refused unless the log has its events, as for a window with no guard.

**Cost.** It is refused even if the window has no backfill. A plain `rollback` still works, and the guard's own repair is never refused.

**Test.** `RecomputeRulesTest.aGuardsRowsStandInForTheLogOnlyIfItAllowsNoDifference`.
