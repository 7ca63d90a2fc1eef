# A size that was dropped from `--window` stayed in the view

Found by the tester who followed up the leads on connectors and clients, a model.

**How it showed.** It kept its sealed rows and got no more adjustments, so it disagreed with `usage`.

**Cause.** The view did not know the choice of sizes.

**Fix.** The table `sizes` says which are copied, and the view leaves out the others. Their rows stay in the tables, and the sink
warns. A size comes back once it has been copied again.

**Cost.** Format 3.

**Test.** `PostgresSinkTest.aSizeThatIsNoLongerCopiedLeavesTheViewUntilItIsAgain`.
