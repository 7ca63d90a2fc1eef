# A move made a mendable window incomplete for good, in silence

**Found by** a tester of backups, a model.

**How it showed.** A caught job's window could be restated before the move, and not after it.

**Cause.** `backup --close` looked at orders, but not at flaws.

**Fix.** It refuses while the cluster has a flaw of its own, before and after closing, unless `--allow-incomplete` is given. `restore` names the flaws that it brings.

**Cost.** A flaw whose log has expired needs the option too.

**Test.** `BackupCommandsTest.aClusterIsNotClosedWhileARestatementCouldStillMendAnInvoice`.
