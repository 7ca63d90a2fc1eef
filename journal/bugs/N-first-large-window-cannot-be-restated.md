# A restored cluster's first small windows could not be restated

**Found by** a tester of restores, a model. It came with the refusal of spans that cut a window.

**How it showed.** The backup had sealed nothing of the new cluster's first large window. `restate` refused the complete small windows in it as a cut, and the large one as incomplete. An invoice kept 1,000 where 1 was right.

**Cause.** A span could cut an incomplete window only if periods already read it from smaller ones.

**Fix.** It may cut one that was not recomputed, and periods [then read the smaller ones](N-recompute-drops-restatement.md). Allowing the cut alone would have left the correction out of an invoice for the whole window.

**Limits.** A recomputed incomplete window can be cut only with the build that recomputed it, since reading the smaller ones would lose the recompute. Once those have expired, a period reads the large window, which lacks the restatement.

**Test.** `PartlyRestoredTest.theSmallerWindowsMayBeRestatedIfThatCostsNoRecompute`.
