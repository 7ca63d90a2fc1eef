# The guard sealed a mix of the base's builds

**Found by** the tester of known issues, a model.

**How it showed.** The base was patched during a guard. A late event showed a difference, and the repair sealed 11, where the builds give 2 or 20.

**Cause.** A repair copied the guard's rows, whichever builds had computed them.

**Fix.** An order to recompute carries the tick of the base's last fence. Windows that opened by then are replayed, and the result replaces the
guard's rows too. If either version is patched while the recompute is held, it starts again as a plain replay.

**It came back.** The tester of the fixes to control, a model, sealed 11 again by patching both versions after a rollback. The old guard then only repairs its windows (F77), and
that path copied rows with no replay, since a replay ran the candidate's build. Reading found one more way: repair first, then patch the base to the candidate's code. A late event
then adds the same to both sides, no difference shows, and the mix seals.

**Second fix.** Such a repair has a lane of its own kind, `GUARD_REPLAY`, in which the base's present build computes the guarded buckets. It starts again if the base is patched meanwhile,
and control repeats a finished one after each patch of the base. `patch --recompute` of a base is refused unless the log outlasts the windows that it guards, so a later repair
finds its events.

**A race in that fix.** The tester of the fixes, a model, sealed 11 a third time with one node that took 14 s to load the base's patch. The repair was repeated only after the base's fence, and
a window sealed before that. Now `patch --recompute` holds the candidate's windows in the same entry, and the leader does so as soon as it sees a plain patch. The replay begins after the fence.
The simulator's checker does not see this race: it accepts a sealed window with the base's rows up to a repair and the candidate's after it.

**With a short log.** After a plain `patch`, a repair still sealed 11. The nodes kept the log of a guard's unsealed windows (N-guard-repair-strands-backfills), but control judged by the retention, and ordered no replay.
It cannot count on that log when the repair begins: its news of what has sealed can be older than a node's, which has then trimmed. But the ledger's hold fixes what has sealed, also for windows that a stuck base has made overdue.
So the entry that would end the hold says how much log the guards have kept, and the repair begins again if that reaches more windows. Nodes, control and the simulator share the rule, `GuardedLog`.
A guard that release 0.3 began kept no log, so control does not count on it.

**Rejected.** Having the base's recompute replace its guard rows at once. That would roll back a finished ramp between the two commands that fix a shared bug, and one version's
hold would have to stop another's sealing.

**Cost.** Such a repair reads the log again, once for each patch of the base, and the candidate's windows do not seal meanwhile. With a short retention it reads the retained part twice. Lanes have one more role, which `status` shows as `guard`.

**Test.** `GuardingTest`: `aRepairReplaysTheLogThatItsGuardKeptPastTheRetention`, `aRepairAfterTheBaseWasPatchedSealsOneBuildsRows`, `anOldGuardsRepairAfterBothWerePatchedSealsOneBuildsRows` and
`anOldGuardsRepairFollowsAPatchOfTheBaseThoughNothingDiffersAfterIt`. `RecomputeRulesTest`: `aBaseIsRecomputedOnlyIfTheLogOutlastsTheWindowsThatItGuards` and
`windowsWithCopiedRowsAreHeldFromABasesPatchUntilItsNewBuildHasReplayedThem`. The simulator catches the replay's removal.
