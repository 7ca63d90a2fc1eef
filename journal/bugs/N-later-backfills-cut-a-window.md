# `restate --later-backfills` took part of a window

**Found by** a tester of release 0.5, a model.

**How it showed.** Given some minutes of a restated hour, it exited 0. A backfill was then billed as 1 in its minute and as 1,000 in its hour, which is what an invoice reads.

**Cause.** A window goes by the last span that holds all of it, so the hour kept its earlier build. Only `restate` itself checked for a cut.

**Fix.** It is refused if it cuts a restated window, and names the span to give. It may still cut a window that was never restated, as the restatement did.

**Cost.** None.

**Test.** `RestatingBuildTest.aBackfillThatItFailsOnWaitsUntilAnOperatorNamesAnotherBuild`.
