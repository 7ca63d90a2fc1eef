# A recompute missed windows that opened as its guard ended

**Found by** the simulator, once it gave commands in any order.

**How it showed.** `patch --recompute` gave a candidate the base's code, and `ramp set` then ended the guard. A window that opened before the new build ran kept the old build's rows.

**Cause.** Every window was guarded when the command was given, so no replay began.

**Fix.** A version that still owns buckets is replayed from the command's tick. If a recompute has no replay and turns out to need one, it begins again.

**Cost.** One more worker for the length of such a recompute.

**Test.** `RecomputeRulesTest.aRecomputeFromTheGuardsRowsAlsoReplaysWindowsThatOpenAfterTheGuard`.
