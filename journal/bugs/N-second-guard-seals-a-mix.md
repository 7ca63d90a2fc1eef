# A candidate's second guard sealed a mix of the base's builds

**Found by** a tester of guards, a model.

**How it showed.** A candidate was ramped and rolled back twice, and the windows of both guards had taken the base's rows. After `patch BASE --recompute`, a window of the second
guard sealed 11, where the builds give 2 or 20.

**Cause.** A repair named one guard, and a version has one hold at a time. The second guard's repair began only once the first's hold had ended, and a window that was due sealed in between.

**Fix.** A repair also names every other guard of the same two versions whose windows have copies of an older build's rows. One hold and one replay cover them all.
Guards with different bases cannot share a replay. So `patch --recompute` of a base with such copies is refused while the candidate takes another base's rows.

**A plain patch too.** The tester of guards, a model, read that a plain `patch` was not subject to this. On a real cluster it sealed 11 while another base's repair was stuck. Now every patch of a base holds the copies in its own entry, or is refused.
It is also refused while the ledger does not answer, if a deployed candidate ever took that base's rows in this way.

**A deadlock.** If a stuck base had filled the ledger while another base's repair was under way, that repair and the patch waited for each other. A full ledger holds back every owner that is ahead, and a repair ends only once its owner has caught up.
Now an owner under a recompute is held back only by that recompute's own lanes. Freeing it altogether was the other way, but a recompute that waits for a stuck guard would then let it fill the ledger without bound. `FullLedgerRecomputeTest` has both cases.

**Cost.** One more field in an order to the ledger, and that refusal, which lasts as long as the other repair.

**Test.** `GuardingTest.aPatchOfTheBaseReplaysTheCopiedRowsOfEachOfItsGuards`. `RecomputeRulesTest`: `aBasesPatchHoldsTheWindowsOfAllGuardsThatCopiedItsRowsAndOfNoOther` and
`aBaseWithCopiedRowsIsNotPatchedWhileTheCandidateTakesAnotherBasesRows`.
