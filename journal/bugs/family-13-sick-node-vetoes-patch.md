# One sick node vetoed every patch

**Found by** the review of the code, a model.

**How it showed.** From reading: one node on which new workers cannot start refused every `patch` and `deploy`, and the message blamed the build.

**Cause.** The first failure decided, before the rule for a majority.

**Fix.** A build is refused once half of the nodes fail with it, and taken once all have tried and most have loaded it.

**Cost.** The sick node's logs wait for that version until the node is mended or drained. Such a patch answers after 25 s.

**Test.** `RecomputeRulesTest.oneSickNodeKeepsNoPatchOutButMostDo`.
