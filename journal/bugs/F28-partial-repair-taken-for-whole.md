# `rollback --recompute` computed nothing after a partial repair

**Found by** the tester of ramps, a model.

**How it showed.** With a short log, the guard repaired what it could. `rollback --recompute` then exited 0, and a window sealed at 1,000 in place of
1.

**Cause.** Only the last order's build was compared.

**Fix.** An order says whether it covered every unsealed window. Only such a one makes a repeated command a no-op.

**Cost.** None.

**Test.** `RecomputeRulesTest.aRepairThatTheLogCutShortDoesNotPassForARecompute`.
