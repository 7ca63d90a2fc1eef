# A jar in cold storage stopped the archive's history

**Found by** a tester of fixes, a model.

**How it showed.** No more cuts were stored, though the bucket took writes.

**Cause.** `Blobs.has` read a jar's first byte. Since [the check for aged objects](BN-aged-objects-void-archive.md), that happened every 64 cuts.

**Fix.** It lists the jars instead.

**Cost.** A listing in place of a read. A cold `cluster` object still stops archiving.

**Test.** `LogArchiveTest.aJarInColdStorageIsFoundAndADeletedOneIsNot`.
