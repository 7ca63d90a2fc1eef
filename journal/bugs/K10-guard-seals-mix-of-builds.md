# The guard sealed a mix of the base's builds

**Found by** the tester of known issues, a model.

**How it showed.** The base was patched during a guard. A late event showed a difference, and the repair sealed 11, where the builds give 2 or 20.

**Cause.** A repair copied the guard's rows, whichever builds had computed them.

**Fix.** An order to recompute carries the tick of the base's last fence. Windows that opened by then are replayed, and the result replaces the
guard's rows too. If either version is patched while the recompute is held, it starts again as a plain replay. If the log no longer has a window's
events, the guard's own repair still copies the rows that it has, and the trail names the gap.

**Still open.** The tester of the fixes to control, a model, sealed 11 again by patching both versions after a rollback. The old guard then only repairs its windows (F77), and that
path, `RecomputeRules.repairOnly`, copies rows with no replay. A replay there needs the base's build for the candidate's rows. The simulator does not check those rows once the base has been patched.

**Cost.** Such a repair reads the log again.

**Test.** `GuardingTest.aRepairAfterTheBaseWasPatchedSealsOneBuildsRows`. For what is open, `system-tests/known-issues/old_guard_seals_mix_of_builds.py` is expected to fail.
