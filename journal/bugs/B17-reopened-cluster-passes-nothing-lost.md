# A last backup passed `--nothing-lost` after `reopen`

**Found by** a tester of backups, a model.

**How it showed.** The reopened cluster accepted more events, and the new one sealed their window as empty: 50 for 100.

**Cause.** Nothing led from the cluster to the file.

**Fix.** Control keeps the path of each backup of a closed cluster, and stays closed until each is given up. `reopen` writes `FILE.used`, which `restore` heeds. See [the options](../last-backup-is-used-once.md).

**Cost.** `reopen` must run where the file is, or with `--backup-deleted`. A copy without the mark still passes.

**Test.** `ReopeningTest`, and `PlannedMoveTest.theLastBackupCloses...`.
