# An old build's backfill could be recorded after a patch

**Found by** a review of the code, by a model. It was not shown on a running cluster.

**Cause.** A step took its build from its node's view, and may last two minutes. The ledger did not know which build had computed it.

**Fix.** A slice names its builds, and the ledger ignores one that is behind a [patch's fence](F21-old-build-bills-after-patch.md). The step is then computed again. Slices that release 0.3 logged name none, and apply as they did.

**Test.** `FenceTest.norDoesAnOlderBuildsBackfillOrRestatementCount`.
