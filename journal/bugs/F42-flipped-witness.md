# One flipped bit in `witness.json` threw log time days ahead

Found by the tester of replication and disks, a model.

**How it showed.** With the other two machines restarted, the lone witness was believed, and log time went 111 hours ahead.

**Cause.** The file had no checksum.

**Fix.** It is a record with a checksum, and a damaged one vouches for nothing. An earlier release's plain file is read, and replaced when the node next hears the time.

**Cost.** The file has a new format.

**Test.** `NodeClockTest`.
