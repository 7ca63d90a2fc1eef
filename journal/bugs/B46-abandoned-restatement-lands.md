# An abandoned restatement took effect all the same

**Found by** a tester of release 0.5, a model.

**How it showed.** Its node died while the ledger published it. `restate --abandon` exited 0, and `export` gave 15 as sealed. Seconds later it gave 15,000. A hand-over in its place was undone in the same way.

**Cause.** A publication cannot be stopped, since it has numbered adjustments. The ledger admitted the later request all the same, and withdrew the order that held invoices.

**Fix.** From cluster version 2, the ledger leaves out an abandoning or a hand-over that meets a publication. At any version, the command fails if a rival draft is still open afterwards. Finishing the publication first, as a doubt does, would hold every window for as long as that takes.

**Test.** `DraftsTest.oneThatIsBeingPublishedIsNeitherAbandonedNorHandedOverAndInvoicesWaitForIt`.
