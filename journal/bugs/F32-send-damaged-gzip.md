# `send` billed events that damage to a gzip file had altered

Found by the tester of clients, a model.

**How it showed.** One flipped bit gave valid events with other ids and amounts, which were billed before the checksum was
reached.

**Cause.** Events were sent as they were inflated.

**Fix.** `CheckedGzip` reads the input through first, and gives only members whose checksum is right. A pipe is copied to a
temporary file for that. `read_to_end` is false after a failed read.

**Cost.** Gzip is inflated twice. From a pipe nothing is sent until the pipe ends. Nothing is sent of a member that is cut short.

**Test.** `EventFileTest.nothingComesOutOfAGzipMemberThatFailsItsChecksum`.
