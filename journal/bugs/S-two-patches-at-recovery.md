# The simulator took a right refusal of a patch for a failure

**Found by** the simulator, with seed 13503 at 5977fcdf.

**How it showed.** "A healthy cluster refused a patch: v2's new build is loading, and its windows have v1's rows".

**Cause.** The check was wrong. Once the faults end, `Recovery` patches every failing version at once, here a base and its candidate, and demanded that all pass. Control refuses the base's patch on purpose while the candidate is held and its new build loads (`RecomputeRulesTest.aBaseWithCopiedRowsIsNotPatchedWhileTheCandidatesOwnRecomputeMayYetBeGivenUp`).

**Fix.** The check allows that one refusal, only if it names a version whose patch `Recovery` itself had under way, and demands that the same patch pass once the other is answered. Runs without the refusal are unchanged. So is the product.

**Test.** The seed, at that commit.
