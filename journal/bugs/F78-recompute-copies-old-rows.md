# `rollback --recompute` copied a patched base's old rows

**Found by** the review of the code, a model.

**How it showed.** Both versions shared a bug. The base was patched, `rollback --recompute` exited 0, and the candidate's windows sealed with the bug.

**Cause.** Control and the ledger compared the base's name, not its build.

**Fix.** A guard's rows count only in windows that opened after the base's last fence. Others are replayed, or the command is refused. A patch that
gives the candidate the base's code is recognized without `--like`, so that old rows cannot undo it.

**Cost.** Such a recompute needs the retained log.

**No bug.** The review of the code, a model, noted that the upgrade's fence dates an old patch of the base to the upgrade, so that guarded windows which are open then need a replay. That
date is the right one: release 0.3 took commits from a replaced build at any time (F21), and a guard's rows do not name their builds. The default retention keeps the log for that replay.
`OlderEntriesTest.aGuardsRowsFromBeforeTheUpgradeAreReplayedIfItsBaseWasEverPatched` shows it.

**Test.** `GuardingTest`: `aRecomputeDoesNotCopyWhatTheBasesOldBuildComputed` and `aPatchToTheBasesNewCodeIsNotUndoneByItsOldRows`.
