# `waive` unguarded sealed windows while another version was stuck

**Found by** a tester of the fixes for release 0.6, a model.

**How it showed.** An earlier candidate was rolled back and still stuck. A waiver of v2's second ramp took the guard from the sealed windows of its first, and a backfill there made an invoice of 2,100 for 1,100.

**Cause.** `RecomputeRules.waiveGuards` took a window for sealed only if every version had passed it. A window waits only for its own owners.

**Fix.** It asks only about the candidate and the bases of its guards that have unsealed windows.

**Still open.** If an earlier ramp's base is stuck within that ramp, a later ramp's sealed windows lose their guard. A waiver would need a time for each base. That was not tried, and its test is expected to fail.

**Cost.** None.

**Test.** `RecomputeRulesTest.aWaiverLeavesSealedWindowsTheirGuardWhileAnotherVersionIsStuck`, and the two after it.
