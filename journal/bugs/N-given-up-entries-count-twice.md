# After a log's lost entries were given up, new events counted twice

**Found by** a tester of the fixes, a model.

**How it showed.** All three copies of a log lost their newest entries, and the operator ran `declare-current`. Twenty new events were accepted, and accepted again after a change of leader.

**Cause.** The identity files outlived the log. They claimed the lost indexes, so a replica skipped the identities of the new entries that got those indexes. They also called the lost events duplicates.

**Fix.** Once a replica knows where its log ends, its machine drops what it has kept of later entries. A leader that still has them sends them again.

A snapshot's last file can itself reach past the snapshot, if it was merged or followed empty generations. The first fix doubted it only until the next start, so a log that was
lost right back to its snapshot still forgot its first new events: 20 of 20 on a real cluster. Now no start believes a snapshot beyond its index. A replica that lacks such a file of its own takes
a copy whose header ends there, and the log gives the rest.

**Cost.** One file is copied when a snapshot is installed, and the log is replayed from the snapshot. If that very file is damaged in all three snapshots, its copy enters no new one, so the log is not trimmed until the file expires.

**Left.** The lost events in that one file stay duplicates. A file does not say which entry brought an identity, and the log that did is gone. Trimming only between files
would hold the log back for as long as a merged file spans, and was not tried. `LongMemoryTest.aSnapshotsFileThatReachesPastALostLogStillCallsTheLostEventsDuplicates` is expected to fail.

**Tests.** In `LongMemoryTest`, `whatALogHasLostIsDroppedSoThatOtherEventsCanHaveItsIndexes` and `aSnapshotsFileThatReachesPastALostLogHidesNoNewIdentitiesFromLaterStartsOrOtherReplicas`. `LastCopyTest` for what the machine is told.
