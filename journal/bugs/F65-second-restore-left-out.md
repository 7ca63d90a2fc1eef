# A second restore falsely reported windows as left out

Found by the tester of the operator's tools, a model.

**How it showed.** A restored cluster was moved again with `--nothing-lost`. `restore` spoke of a jump of the clocks, and listed windows as left out that were all there.

**Cause.** The command derived the founding time from `complete_from`, which with `--nothing-lost` is an earlier cluster's.

**Fix.** The ledger's reply gives the founding time.

**Cost.** One more field in that reply.

**Test.** `BackupCommandsTest.aSecondMoveLeavesNothingOut`.
