# A damaged file of identities with no index stops a log

**Found by** a model that read the project's records.

**Open.** No fix was tried in 0.6.

[The first record](N-stalls-beside-a-dead-member.md) has the case and its cause. No sound copy of the block exists, and the log that made it is trimmed. Going on would count its events' resends twice,
so a fix needs parity in the files, which is a new format.

**Test,** expected to fail: `DiskIdentityStoreTest.aSnapshotWithADamagedSegmentThatHasNoIndexYetCanBeLoaded`.
