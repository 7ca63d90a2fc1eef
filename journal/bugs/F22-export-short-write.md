# `export --out` left a cut-off invoice and exited 0

Found by the tester of connectors, a model.

**How it showed.** On a disk with 40 KiB free, 444 of 600 rows were written.

**Cause.** Java 17's `Channels.newWriter` ignores a short write, which is how a disk first shows that it is full.

**Fix.** The export writes through `Channels.newOutputStream`, which loops, and syncs the folder after the rename. The other files
that commands write (backups, charters, certificates, `cluster.json`, the record of `chaos`) already did loop. Standard output was
the other unchecked end: any command whose output could not be written now exits 3 instead of 0.

**Cost.** None.

**Test.** `ExportCommandTest.theRestOfAShortWriteIsNotDropped` and `SwitchyardTest.aCommandWhoseOutputWasLostDoesNotSayDone`.
