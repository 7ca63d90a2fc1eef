# Before `upgrade finalize`, a backup's restore held no invoice

**Found by** a tester of the fixes, a model.

**How it showed.** A standby that 0.5.0 had founded took a backup that lacked a backfill. `export` exited 0 with 7 for 107.

**Cause.** A ledger at the first cluster version cannot store [that doubt](BK2-lost-corrections-are-invoiced.md).

**Fix.** Such a restore is refused until `upgrade finalize`, as one from an archive is, and then waits until the ledger has that epoch. A planned move, and a restore that has begun, go on.

**Cost.** A standby must finish its upgrade first. It holds no history that could need the way back.

**Test.** `BackupRoutesTest`.
