# After a log's lost entries were given up, new events counted twice

**Found by** a tester of the fixes, a model.

**How it showed.** All three copies of a log lost their newest entries, and the operator ran `declare-current`. Twenty new events were accepted, and accepted again after a change of leader.

**Cause.** The identity files outlived the log. They claimed the lost indexes, so a replica skipped the identities of the new entries that got those indexes. They also called the lost events duplicates.

**Fix.** Once a replica knows where its log ends, its machine drops what it has kept of later entries. A leader that still has them sends them again.

A snapshot's last file can itself reach past the snapshot, if it was merged or followed empty generations. The first fix doubted it only until the next start, so a log that was
lost right back to its snapshot still forgot its first new events: 20 of 20 on a real cluster. Now no start believes a snapshot beyond its index. A replica that lacks such a file of its own takes
a copy whose header ends there, and the log gives the rest.

The lost events in that one file were still called duplicates, since a file does not say which entry brought an identity. So a store is now told of every checkpoint, the only places
where a log is trimmed, and joins no files across one. A snapshot also leaves out a file that follows empty generations and has only later identities. On a real cluster, 20 lost events were all duplicates before, and all counted after.

**Cost.** A log has up to 40 more identity files. Files that an older release joined may lie across checkpoints, and a replica with room does not trim there, so its log can
reach twice its retention once. A file that does reach past a snapshot is copied when that is installed. If that very file is damaged in all three snapshots, its copy enters no new one, so the log is not trimmed until the file expires.

**Limit.** A snapshot that an older release took could still hold later identities. [A start now takes them out](R2-old-snapshot-has-later-identities.md).

**Tests.** In `LongMemoryTest`, `whatALogHasLostIsDroppedSoThatOtherEventsCanHaveItsIndexes`, `aSnapshotsFileThatReachesPastALostLogHidesNoNewIdentitiesFromLaterStartsOrOtherReplicas` and
`aLogThatIsLostBackToItsSnapshotCallsNoLostEventADuplicate`. `LastCopyTest` for what the machine is told.
