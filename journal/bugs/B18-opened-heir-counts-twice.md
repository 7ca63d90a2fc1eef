# `--nothing-lost` passed in a new cluster that had been opened

**Found by** a tester of backups, a model.

**How it showed.** After `reopen` on the new cluster, resends with new times counted again: 100 for 50.

**Cause.** The proof looked only at the old cluster.

**Fix.** From cluster version 2, the ledger refuses the option if its own cluster was ever open. Control refuses `reopen` once the restore of a file has begun.

**Cost.** A cluster that has refused a file can be opened only by another restore.

**Test.** `PlannedMoveTest.aLastBackupVouchesOnceAndOnlyToAClusterThatWasNeverOpen`, and `ReopeningTest`.
