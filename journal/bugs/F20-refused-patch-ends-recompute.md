# A refused patch cancelled the recompute under way

**Found by** the tester of ramps, a model.

**How it showed.** A second `patch --recompute` with a typo exited 1, and the windows that the first one held sealed with 100,000 in place of 100.

**Cause.** The second hold took the first one's place before its build had loaded, and was then released.

**Fix.** A hold names the one that it supersedes, and keeps the log that that one needs. If its build is refused, the earlier hold is given again.
Holding back the second hold until its build loads was rejected: nothing would keep the log meanwhile.

**Cost.** The earlier replay starts over.

**Test.** `RecomputeRulesTest.aRefusedPatchLeavesTheEarlierRecomputeUnderWay`.
