# A planned move dropped the late list

**Found by** the tester of the operator's tools, a model.

**How it showed.** 20 late events were listed before a move with `--nothing-lost`. No command mentioned them, the new cluster refused their backfill, and the invoice had 1 for 21.

**Cause.** A backup holds no refusals, and the new cluster has no identities for their time.

**Fix.** `backup` reads the list before the history, and its last record says whether the list had events or could not be read. `restore --nothing-lost` refuses such a file, and names `late bill`.
The command does this, so no rule of the ledger changes.

**Cost.** One more call for each backup, and the option `--drop-late`. An event that may have counted never leaves the list, and would otherwise bar every planned move.

**Test.** `BackupCommandsTest.aPlannedMoveLeavesLateEventsBehindOnlyIfToldTo`.
