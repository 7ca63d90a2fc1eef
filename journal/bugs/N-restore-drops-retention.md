# `restore` kept the old retention of windows alone

**Found by** a tester of the operator's tools, a model.

**How it showed.** `--log 40d` and `--remember 7d` fell back to the defaults, though the manual says that retention becomes at least the old cluster's.

**Cause.** The command compared only the windows' times.

**Fix.** It raises all three.

**Test.** `KeepingDataTest.sealedHistoryOutlivesItsCluster`.
