# A candidate's second guard sealed a mix of the base's builds

**Found by** a tester of guards, a model.

**How it showed.** A candidate was ramped and rolled back twice, and the windows of both guards had taken the base's rows. After `patch BASE --recompute`, a window of the second
guard sealed 11, where the builds give 2 or 20.

**Cause.** A repair named one guard, and a version has one hold at a time. The second guard's repair began only once the first's hold had ended, and a window that was due sealed in between.

**Fix.** A repair also names every other guard of the same two versions whose windows have copies of an older build's rows. One hold and one replay cover them all.
Guards with different bases cannot share a replay. So `patch --recompute` of a base with such copies is refused while the candidate takes another base's rows.

**Left.** A plain `patch` is never refused for this. If two bases of one candidate are patched so within one repair, a window may seal with rows of both builds of the second, as that base's own windows do.
A plain patch with too short a log does the same, and is a known issue: see K10.

**Cost.** One more field in an order to the ledger, and that refusal, which lasts as long as the other repair.

**Test.** `GuardingTest.aPatchOfTheBaseReplaysTheCopiedRowsOfEachOfItsGuards`. `RecomputeRulesTest`: `aBasesPatchHoldsTheWindowsOfAllGuardsThatCopiedItsRowsAndOfNoOther` and
`aBaseWithCopiedRowsIsNotRecomputedWhileTheCandidateTakesAnotherBasesRows`.
