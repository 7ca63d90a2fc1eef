# A short file of the late list entered a snapshot, and ended its node for good

**Found by** a tester of release 0.5, a model.

**How it showed.** A full file under `refusals/` was cut to nothing while its node ran. The next snapshot took it, and the log was trimmed. From then on, the first late event after each start ended the node.

**Cause.** Only records have checksums, so a file that is cut between two of them passed. And a machine had no way to call a snapshot damaged whose checksums held.

**Fix.** Each file of a snapshot must end where the next begins, and the last where the list does. `RefusalFiles` checks that as it writes a snapshot, when the log can still make the file again, and as it starts from one. In the second case `SnapshotDamageException` names the file, and the replica takes a peer's snapshot. That also mends a snapshot that 0.5 wrote.

**Cost.** None.

**Test.** `RefusalFilesTest.anEmptiedFileEntersNoSnapshotAndComesBackFromTheLog` and `aStartNamesTheFileThatItsSnapshotHoldsOnlyInPart`; `DamageTest.aSnapshotThatPassesItsChecksumsButNotItsMachineComesFromAPeer`.
