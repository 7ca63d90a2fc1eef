# `rollback --recompute` of a base sealed a mix of its builds

**Found by** the tester of guards and backfills, a model.

**How it showed.** A window of v2 had copies of v1's rows, and v2 was taking v3's. v1, by then a candidate itself, got v3's build from `rollback --recompute`. The window sealed 11, where the builds give 2 or 20.

**Cause.** Only `patch` held the copies in its own entry. When the repair from v3 ended, the window sealed before the leader began one from v1. A guard's repair of v1 had the same gap.

**Fix.** Both now hold the copies in the entry that changes the build. `rollback --recompute` is refused where a patch would be. A repair cannot be refused, so the leader rolls back at once, and orders the repair
when the other recompute has ended. Older entries of a repair lack a new flag, and do what they did.

**Cost.** That refusal, and that wait. A plain `rollback` still works. During the wait, the windows that differ do not seal, but the candidate's unguarded ones can, with its old build's rows.

**Test.** `RecomputeRulesTest`: `aRollbackThatGivesABaseANewBuildHoldsTheCopiesOfItsRowsOrIsRefused` and `aGuardRollsBackAtOnceButGivesABaseANewBuildOnlyOnceTheCopiesOfItsRowsCanBeHeld`.
