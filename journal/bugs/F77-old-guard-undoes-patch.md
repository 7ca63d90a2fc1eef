# An earlier ramp's guard took back a later patch

**Found by** the tester of earlier leads, a model.

**How it showed.** A version was rolled back, patched and ramped again. One late event for the first ramp gave it the base's code, and the new plan
completed on that.

**Cause.** Every repair gave the candidate the base's build.

**Fix.** Once the candidate is patched or ramped again, an old guard replaces only its own windows' rows, and leaves the build alone. Those windows
name the base's build. Stopping the new plan was rejected: after it has ended, billing would still change in silence. The simulator's checker had
taken a version's rows to be always its own build's. For these windows it now expects the base's rows, until the candidate's tenants send another event for one. That event is
the candidate's own to compute, so a final read can show its rows again until the next repair. From then on only the sealed rows are checked, and only without a tolerance and outside `--expect-diff`.
A first version skipped these windows altogether, which the tester of the fixes, a model, pointed out. The check is still looser than in 0.3 for such a guard's windows: it does
not count their amendments, and skips the candidate's rows before the repair is done, in windows that had sealed, and after a waiver, another recompute or a patch of the base.

**Failed try.** At first any later fence counted as a patch. A tester showed that the upgrade's own fence then kept a bad build in place. The trail now decides, and `OlderEntriesTest` shows it.

**Still open.** Such a repair cannot replay, so if the base was patched during the guard, it copies the rows of both builds.

**Cost.** While such a window gets events, it is repaired again and again, and each time the version's sealing waits a few seconds.

**Test.** `GuardingTest.anOldGuardRepairsItsWindowsButTakesBackNoLaterPatchOrRamp`.
