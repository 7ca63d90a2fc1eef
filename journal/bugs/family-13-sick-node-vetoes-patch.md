# One sick node vetoed every patch

**Found by** the review of the code, a model.

**How it showed.** From reading: one node on which new workers cannot start refused every `patch` and `deploy`, and the message blamed the build.

**Cause.** The first failure decided, before the rule for a majority.

**Fix.** A build that most nodes load is taken if the version is stuck, or if the others are drained. Otherwise the refusal names them.

**Failed try.** At first a majority always sufficed. A tester showed that a patch then exited 0 and stopped every window, since the sick node kept its log.

**Cost.** After a stuck version's patch, the sick node's logs wait until it is mended or drained. Such a patch answers after 25 s.

**Test.** `RecomputeRulesTest`: `oneSickNodeKeepsNoFixFromAStuckVersionButMostDo` and `aPatchThatWouldStopOneNodesLogsIsRefusedUntilThatNodeIsDrained`.
