# With a short memory, a restore lost confirmed backfills

**Found by** a tester of release 0.5.0, a model.

**How it showed.** With `--remember 20s`, a restore refused an archived backfill as too old, and its invoice was short with no mark.

**Cause.** Archived backfills were judged as new ones are, after the new logs had forgotten their time.

**Fix.** Their adjustments are kept, and they come in by `Intake.ARCHIVED`, which does not doubt what the lost cluster has judged.

**Cost.** None.

**Test.** `AdmissionTest.anArchivedBackfillIsTakenHoweverOldItIs`, and that of [B5](B5-restore-lists-adjustments-twice.md).
