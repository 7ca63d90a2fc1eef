# Open: a copy of a used last backup passes `--nothing-lost`

**Found by** the author of [the fix for the file itself](BN-closing-file-restored-twice.md), a model.

**How it showed.** A second cluster went on from a last backup and took events. A third took a copy of that file as proof that nothing was lost.

**Cause.** The mark of use is `FILE.used`, which a copy lacks.

**Fix.** None yet, and none was tried. A mark inside the file would cover later copies, but not earlier ones.

**Cost.** None.

**Test.** `PlannedMoveTest.aCopyOfAUsedLastBackupDoesNotVouch`, which is expected to fail.
