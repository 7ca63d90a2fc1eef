# After a jump of the clocks, a restore could lose what the old cluster had for the new one's windows

**Found by** the model that fixed other faults of `restore`, by reading.

**How it showed.** Only on paper, in two ways. A new cluster was founded, and the old one ran on until its clocks jumped. The windows between were left out, and read as sealed and empty.
And the old cluster took a backfill for a time that had not really come. Restating that window in the new cluster would cancel it, since its event is not in the log.

**Cause.** A backup from after the founding is refused by its time, and a jump turns that check off. Restating knew an inherited window only by its start.

**Fix.** After a jump, `restore` looks at the file's windows instead. It refuses if one with rows has begun by now, and the new cluster would call it complete. A cluster that is founded afresh takes that file.
`restate` keeps the adjustments that came from the backup.

**Cost.** If senders' clocks jumped too, a restore can be refused while real time passes through the windows that they filled.

**Tests.** `RecountTest`, and `RestoreTest.aStandbyCallsNoWindowFromBeforeItsRestoreComplete`, since [those windows are now incomplete](W8-standby-calls-lost-windows-empty.md).
