# A node that missed a patch billed with the old build

**Found by** the tester of ramps, a model.

**How it showed.** A node was frozen during `patch`. It thawed, won some logs, and windows that opened 9 s after the command sealed 1,000 times too
high.

**Cause.** A node runs the old build until its new one has loaded, and the ledger fenced old builds only after a recompute.

**Fix.** Once every live node runs the new build, or after 25 s, control commits a fence in an epoch, and only then answers. The ledger takes no
commit of an older build after it. The need for a fence is replicated, so a new leader gives it too. A fence at the moment of the patch was rejected,
since windows would wait for workers to start.

**Cost.** One epoch for each patch. Windows wait for a returning node's new worker.

**Test.** `RecomputeRulesTest.aPatchIsAnsweredOnlyOnceItsFenceIsCommittedWhoeverLeads` and `FenceTest.afterTheFenceOnlyTheNewBuildCommits`.
