# A repair mixed two versions' rows in a meter that may differ

**Found by** a tester of guards, a model.

**How it showed.** A ramp with `--expect-diff m` was rolled back, and the candidate got `patch --recompute`. Another meter then differed once. `m` sealed 11, where the builds give 2 or 20.

**Cause.** A repair that leaves the candidate its build copied the base's rows of every meter. Later events added the candidate's, and no difference in `m` starts another repair.

**Fix.** Such a repair keeps the candidate's rows of those meters. If it has the window's backfills restated, the candidate computes those meters too, unless it is retired.

**Cost.** Under such a guard the ledger reads each repaired window's rows to split them by meter, where it used to share them unread.

**Test.** `GuardingTest.anOldGuardsRepairLeavesTheCandidateTheMetersThatMayDiffer` and `FenceTest.theCandidateNeverStandsInForABaseThatIsPatchedOrRetired`.
The latter and the simulator's checker expected the base's rows for those meters. Both now expect the candidate's, which the checker judges as in a window with no repair.
