# `restate` through a node that missed a patch recorded the old build's numbers

**Found by** the tester of ramps, a model.

**How it showed.** A node was frozen during `patch` and `restate`. The same restatement, sent to it as it thawed, answered 200 and put the wrong sum back.

**Cause.** The build came from the node's own copy of the view.

**Fix.** The ledger [refuses such adjustments](family-12-adjustments-have-no-fence.md). Each piece, a dry run and an audit also ask the ledger which builds it has fenced, and answer 503 if theirs is one.

**Test.** `FenceTest.norDoesAnOlderBuildsBackfillOrRestatementCount`.
