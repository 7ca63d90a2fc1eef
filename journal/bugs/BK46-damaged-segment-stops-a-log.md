# A damaged file of identities with no index stopped a log (half open)

**Found by** a model that read the project's records.

[The first record](N-stalls-beside-a-dead-member.md) has the case and its cause. No sound copy of the block exists, and the log that made it is trimmed.

**Fix.** Each new file of a snapshot has parity beside it, which mends one bad page of 4 KiB in each MiB. A replica uses it once no peer has a sound snapshot. Parity stays on its node, and 0.5 does not look at it.

**Cost.** 0.5% more disk, and one more read of each new file.

**Open.** Worse damage still stops the log, since going on would count resends twice. Files that 0.5 wrote or a split handed down have no parity.

**Tests.** `ParityTest`, and `LastCopyTest.oneBadPageInEverySnapshotIsMendedFromParity`. Expected to fail: `DiskIdentityStoreTest.aSnapshotWithADamagedSegmentThatHasNoIndexYetCanBeLoaded`, which has no parity.
