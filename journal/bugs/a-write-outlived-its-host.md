# A write outlived its host (open)

**Seen.** Once, in `HungDiskTest.aPeerThatRebootsBeforeItIsOutPassesTheGate` at fc1e9ea6. Every assertion held, but the test's folder could not be deleted: a file appeared in a replica's folder after its host had been closed.

**Cause.** Not traced. The test closed its hosts at the moment that a hung disk came back. So it seems that closing does not wait for a write that the disk has held up.
A node's process ends after closing, so this would matter only where a node starts over in its process, as it does for a restore.

**What changed.** The test now also demands that the member catches up once its disk is back, as the other case does. That makes it stricter, but it no longer meets this moment. Closing itself is unchanged, and has no test.
