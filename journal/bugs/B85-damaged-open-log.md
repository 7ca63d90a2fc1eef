# Damage in the open log file was never mended

**Found by** a tester of replication, a model.

**How it showed.** One bit went bad in the file that a leader was writing. A follower that needed the entry stayed behind with no warning, and the log stopped when the third node died.

**Cause.** A reader takes a failed checksum in the open file for its end, and an entry that no file gave was taken for trimmed.

**Fix.** An entry that is synced, is in the log's index and is in no file is damage, and begins the same repair as in a closed file. That covers a missing file too.

**Cost.** None.

**Test.** Three more cases of `DamageTest.runningLeaderThatFindsItsFilesDamagedPassesNothingBadOn`.
