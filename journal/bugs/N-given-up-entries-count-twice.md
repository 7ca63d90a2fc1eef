# After a log's lost entries were given up, new events counted twice

**Found by** a tester of the fixes, a model.

**How it showed.** All three copies of a log lost their newest entries, and the operator ran `declare-current`. Twenty new events were accepted, and accepted again after a change of leader.

**Cause.** The identity files outlived the log. They claimed the lost indexes, so a replica skipped the identities of the new entries that got those indexes. They also called the lost events duplicates.

**Fix.** Once a replica knows where its log ends, its machine drops what it has kept of later entries. A leader that still has them sends them again.

**Left.** A merged file in the snapshot itself can reach past the log's end. It is not believed beyond that end, until the next start. So if the log was lost right back to its snapshot,
a restart can still forget the first new events, and the lost ones in that file stay duplicates. To keep files that such a one overlaps would need a mark that travels in snapshots, and was not tried.
`LongMemoryTest.aMergedFileThatReachesPastALostLogStillHidesNewIdentitiesFromTheNextStart` shows it in the store, as a failure that is expected.

**Tests.** `LongMemoryTest.whatALogHasLostIsDroppedSoThatOtherEventsCanHaveItsIndexes`, and `LastCopyTest` for what the machine is told.
