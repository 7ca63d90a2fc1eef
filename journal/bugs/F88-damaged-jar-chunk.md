# One flipped bit in a jar on control's leader stopped windows

Found by the tester of the replication report's leads, a model.

**How it showed.** A new node could never load the build, and kept the logs that it won.

**Cause.** A chunk's file had no checksum, and only the leader serves it.

**Fix.** The shelf keeps each chunk's checksum, from the log or from the checked snapshot. A leader that meets a damaged chunk reopens, which makes it again, and the next leader serves the jar.

**Cost.** A restore of control reads its chunks twice.

**Test.** `ChunkShelfTest`.
