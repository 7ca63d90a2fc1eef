# One bad bit in RocksDB's MANIFEST emptied sealed invoices

**Found by** a tester of release 0.5, a model.

**How it showed.** A bit went bad in `sealed/db/MANIFEST-*` on a running node, and the next snapshot copied the file. After a restart, every window stored since that record was sealed and empty whenever the node led, and peers with new disks copied the same snapshot. With a bit outside a record's length, the node ended at every start.

**Cause.** Only tables were checked before they entered a snapshot. RocksDB never reads its MANIFEST again while it runs, and at a start it takes a record that runs past the end for a torn write.

**Fix.** `RocksManifest` checks every record's checksum, and that the file ends with a whole record. It runs wherever a table's check does (before a snapshot is published, on a copy from a peer, at a start and daily), and on the copy that RocksDB is about to open. A draft that fails is dropped, and the replica starts again from its last snapshot and its log.

The other option was a count of writes, kept in the store and beside it, and compared by opening each draft. That needs no knowledge of RocksDB's format. But it cannot judge a snapshot that 0.5 wrote, and it opens the whole store at each snapshot.

**Cost.** One more read of a small file. A node of 0.5 that has already restarted on such a file and made another snapshot has a sound MANIFEST and lacks the windows: nothing detects that.

**Test.** `RocksSealedStoreTest.everyFlippedBitOfTheListOfTablesFailsItsCheck` and `aListOfTablesThatBreaksOffIsNotOpenedAsAShorterHistory`. `aSoundListOfTablesPassesAsItGrowsOverSeveralBlocks` holds the check to the format of the RocksDB in use.
