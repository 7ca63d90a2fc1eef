# A test no longer asserted that a waiver leaves no guard

**Found by** a reviewer of release 0.5, a model.

**How it showed.** The last commit of release 0.5 took the assertion out, with no reason given.

**Cause.** The test rolled back before its guard had a window, so there was nothing left to waive.

**Fix.** The test gives the guard a window, and has the assertion again.

**Cost.** None.

**Test.** `RecomputeRulesTest.aWaiverNeverTakesTheGuardsRowsFromAReplacementThatGoesOn`.
