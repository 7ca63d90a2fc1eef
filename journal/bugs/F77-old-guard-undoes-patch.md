# An earlier ramp's guard took back a later patch

**Found by** the tester of earlier leads, a model.

**How it showed.** A version was rolled back, patched and ramped again. One late event for the first ramp gave it the base's code, and the new plan
completed on that.

**Cause.** Every repair gave the candidate the base's build.

**Fix.** Once the candidate is patched or ramped again, an old guard replaces only its own windows' rows, and leaves the build alone. Those windows
name the base's build. Stopping the new plan was rejected: after it has ended, billing would still change in silence. A repair that follows a patch of the base replays the log (K10).

**The simulator.** Its checker had taken a version's rows to be always its own build's. A first version skipped these windows, which the tester of the fixes, a model, pointed out, and
a second checked them only until their next event. Now `Repairs` knows each event's build: the base's if its rows were committed by the repair's tick, and the candidate's after that.
It also counts each repair that changes rows as one amendment. It leaves open only what has no fixed answer: rows of a version that was patched and not recomputed, and a
replacement that another order cut short, which some shards may have carried out. The random operator now rolls back and moves the candidate on at once, since few seeds got there.
A repair that amends a window without changing it fails 4 of 900 seeds, too few for `mistakes.py`. Few seeds also show a replay that replaces the later ramp's windows, which
`GuardingTest.anOldGuardsRepairAfterBothWerePatchedSealsOneBuildsRows` catches.

**Failed try.** At first any later fence counted as a patch. A tester showed that the upgrade's own fence then kept a bad build in place. The trail now decides, and `OlderEntriesTest` shows it.

**Cost.** While such a window gets events, it is repaired again and again, and each time the version's sealing waits a few seconds.

**Test.** `GuardingTest.anOldGuardRepairsItsWindowsButTakesBackNoLaterPatchOrRamp`.
