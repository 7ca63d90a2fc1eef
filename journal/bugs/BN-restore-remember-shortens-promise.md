# `restore --remember` shortened the new cluster's memory

**Found by** a tester of release 0.5.0, a model.

**How it showed.** The old cluster remembered for 3 days, and the new one for 1.

**Cause.** The option took the place of the old span in the backup's retention.

**Fix.** The restore sets the lost cluster's own span.

**Cost.** None.

**Test.** `RestoredVersionsTest.aRetiredVersionStaysRetired` restores with that option, and compares the spans.
