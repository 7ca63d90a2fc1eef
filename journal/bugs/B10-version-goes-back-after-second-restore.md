# An empty window's version went back in a second restore

**Found by** a tester of release 0.5.0, a model.

**How it showed.** A sealed window with no rows had version 1,000,001 after one restore, and 1 after the next.

**Cause.** An empty window has no stored header, and its jump was worked out from the last restore alone.

**Fix.** Each era records when its restore began, and the jump is worked out over all of them.

**Cost.** One more field in a backup, at cluster version 2. Release 0.5 did not record that time. So in a cluster that it restored twice, the later empty windows of the middle cluster rise to 1,000,001 once.

**Test.** `RestoreTest.anEmptyWindowKeepsItsVersionThroughASecondRestore`.
