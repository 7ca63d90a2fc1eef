# An older `backup` command wrote a whole backup with no adjustments

Found by the second tester of the operator's tools, a model.

**How it showed.** After an upgrade, a nightly `backup` still ran from 0.2. It exited 0, and the restored cluster billed 1 event of 100.

**Cause.** The command builds the file's first record from the fields that it knows, so the file did not even say that adjustments were missing. 0.3's command would likewise drop a recompute's holds.

**Fix.** The command names its format when it asks for windows, and a call without it is refused if the history has adjustments, holds or an earlier cluster.

**Not chosen.** Refusing `/v1/backup` itself, which `sink postgres` also reads.

**Cost.** The commands of 0.2 and 0.3 make the same calls up to then, so 0.3's is refused too once there are adjustments. Upgrade the command with the cluster.

**Test.** `RestateTest.aBackupBringsEveryAdjustmentToANewClusterAtItsPosition`.
