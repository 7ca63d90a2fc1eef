# A snapshot that the node could not read was deleted

Found by the reviewer of the code, a model.

**How it showed.** A cluster ran once as root. Its own user could not read the new snapshots, and after `chown -R` they were gone, with the logs.

**Cause.** `Files.exists` is also false for "permission denied", and a missing manifest or file was damage.

**Fix.** The file is opened, and only its absence counts. Any other error ends the start, and changes nothing.

**Cost.** None.

**Test.** `LastCopyTest.aSnapshotThatCannotBeOpenedStopsTheNodeAndIsLeftAlone`.
