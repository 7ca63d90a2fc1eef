# Windows of a build that release 0.4 had caught stayed unmarked

**Found by** the authors of 0.5.0, models, who left it as an upgrade step.

**How it showed.** An upgraded cluster invoiced them as complete.

**Cause.** Release 0.4 recorded the build in control, and the ledger never heard of it.

**Fix.** At cluster version 2, control orders the missing doubt. That spares the backfills of windows that opened after the build was replaced.
A `--tolerance` plan that 0.3 or 0.4 began follows today's rule in the windows that open from then on.

**Still open.** Release 0.4 stored nothing of an abandoned correction, of backfills that waited at a backup or of a window that its sink missed. It forgot a replaced build's late use at the next one, and 0.3 stored no restatement without a difference. None of those can be found.

**Cost.** It also marks windows that a recompute had put right.

**Test.** `LateUseTest.aLateUseThatRelease04RecordedMarksItsWindowsOnce`, `LateAdditionsTest` and `DifferencesTest.aPlanOfRelease04ComparesMembersFromTheSecondClusterVersionOn`.
