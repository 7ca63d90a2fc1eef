# `ramp pause` did not hold a plan's step with `--at`

**Found by** a tester of release 0.5, a model.

**How it showed.** A pause 10 s before the boundary exited 0, and the candidate got 100% there.

**Cause.** Such a step was committed up to 30 s ahead, and the manual says 5 s.

**Fix.** Every step of a plan is committed up to 5 s ahead. A step by hand, which no pause holds, keeps 30 s.

**Cost.** If control has no leader in those 5 s, the step comes one small window later.

**Test.** `NamedTimeTest.aPauseHoldsAPlansFirstStepUntilFiveSecondsBeforeIt`.
