# Bad bits in different entries lost a log

**Found by** a tester of replication, a model.

**How it showed.** With one node behind, one bit went bad on each of the others, in different entries. After a restart `status` said that every replica had lost committed entries.

**Cause.** Each replica cut its log at its own damage, and nothing read what it had set aside. Sound entries behind damage in the open file's last block were not even kept. An archived file was mended only from a peer that had all of it. Nothing read recent files between starts.

**Fix.** A replica that no leader can fill [pieces its log together](../piecing-a-log-together.md) from all disks. A file with any sound entry behind its damage is set aside. An archived file is mended entry by entry, and `status` says if it cannot be. The log is read once a day.

**Cost.** One more call between nodes, which 0.5.0 refuses harmlessly. The daily read shares the scrubber's 16 MB/s.

**Test.** `RefillTest`, `StretchTest`, and `BookmarkTest.oneArchivedFileThatIsDamagedEverywhereIsMendedEntryByEntry`.
