# One flipped bit in sealed history was copied to every new replica

Found by the tester of replication and disks, a model.

**How it showed.** After a flip, a snapshot and two drains, a sealed window was gone, and each read of it ended a node.

**Cause.** A snapshot took its checksums from whatever was on the disk, and a receiver compared only those. A read that met damage ended the node, which started again from the same file.

**Fix.** A state machine checks a file's own checksums before it enters a manifest, when it arrives, and when a snapshot is checked. Files of rows and chunks of jars are compared with what was written. If a new file fails, the log is not trimmed, and makes it again. A read that meets damage reopens that replica, and another answers.

**Wrong turns.** The first fix still knew a linked file by its name. A file of rows gets a new name at each restore, and so was summed again, damage and all. `SnapshotsTest.aFileThatTheNextSnapshotLinksKeepsItsChecksumUnderAnyName` shows that.

**Cost.** Each new file of a snapshot, and each table at a start, is read a second time, from the page cache.

**Test.** `LastCopyTest.aFileThatFailsItsOwnChecksumEntersNoSnapshot` and `damageThatAManifestVouchesForIsRefusedByItsReceiverAndMendedAtItsSource`, `RocksSealedStoreTest.aTableWithAFlippedBitFailsItsCheckAsDamage`, `DiskRowFilesTest.aFileThatHasChangedSinceItWasWrittenFailsItsCheck`.
