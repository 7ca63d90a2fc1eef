# `rollback --recompute` copied a patched base's old rows

**Found by** the review of the code, a model.

**How it showed.** Both versions shared a bug. The base was patched, `rollback --recompute` exited 0, and the candidate's windows sealed with the bug.

**Cause.** Control and the ledger compared the base's name, not its build.

**Fix.** A guard's rows count only in windows that opened after the base's last fence. Others are replayed, or the command is refused. A patch that
gives the candidate the base's code is recognized without `--like`, so that old rows cannot undo it.

**Cost.** Such a recompute needs the retained log.

**Test.** `GuardingTest`: `aRecomputeDoesNotCopyWhatTheBasesOldBuildComputed` and `aPatchToTheBasesNewCodeIsNotUndoneByItsOldRows`.
