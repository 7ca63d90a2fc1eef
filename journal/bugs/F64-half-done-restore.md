# A half-done `restore` exited 1, as if nothing had changed

Found by the tester of the operator's tools, a model.

**How it showed.** Every node was killed during a restore. The command exited 1, though the cluster held part of the file and would take no other.

**Cause.** The last attempt's failure, a refused connection, decided the exit code.

**Fix.** Once a slice with bytes has been offered, every failure but the ledger's refusal exits 3, and says to run the command again.

**Cost.** None.

**Test.** `BackupCommandsTest.aRestoreThatFailsPartWayIsOfUnknownOutcome`.
