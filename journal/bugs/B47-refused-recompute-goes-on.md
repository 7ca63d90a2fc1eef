# A `patch --recompute` that exited 1 repriced the windows

**Found by** a tester of release 0.5, a model.

**How it showed.** A plain patch came while it loaded, and its recompute went on with that build: 1,800 for 600. If the patch came during the replay, the first exited 1 though all of it took effect.

**Cause.** A trial that was replaced left its hold. The desk refused any patch whose build was no longer the version's. A replay runs whichever build the version has.

**Fix.** A replaced trial is treated as a refused one, and only such a patch is refused. A plain patch waits for a replay to end, unless the version is stuck. Then the replay begins again with the fix, as its reply says, so that no window has a mix of two replays.

**Cost.** A plain patch is refused after 20 s of waiting.

**Test.** In `RecomputeRulesTest`: `aPatchThatIsReplacedWhileItLoadsRecomputesNothing`, `aPlainPatchWaitsForARecomputeSoThatItsBuildBillsNoEarlierEvent` and `aFixGetsToAStuckRecomputeAndThePatchBeforeItIsDone`.
