# After a split, a damaged identity file stopped a node at every start

Found by the reviewer of the code, a model.

**How it showed.** By reading: the machine refused the file, the snapshot passed by size, and the node exited. A copy passed the file on.

**Cause.** Inherited files have no checksum in the manifest, and nothing else read theirs.

**Fix.** A check of a snapshot, and a copy, read each file's own checksums. A restore that fails is followed by such a check.

**Cost.** None.

**Test.** `LastCopyTest.damageThatAManifestVouchesForIsRefusedByItsReceiverAndMendedAtItsSource`, with `DiskIdentityStoreTest.aFlippedBitAnywhereInASnapshotsSegmentOrTableFailsItsCheck`.
