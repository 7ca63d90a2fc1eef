# `waive` in shadow did nothing

**Found by** the tester of earlier leads, a model.

**How it showed.** It exited 0, and the guard later rolled the plan back.

**Cause.** A guard counted only once it had buckets.

**Fix.** A waiver also ends the newest epoch's guard, and the shadow's differences then stop nothing.

**Cost.** None.

**Test.** `RecomputeRulesTest.aWaiverInShadowHoldsForTheWholePlan`.
