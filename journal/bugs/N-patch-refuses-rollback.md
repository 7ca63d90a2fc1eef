# An unrelated patch refused a rollback

**Found by** the review of the code, a model.

**How it showed.** If any version was patched between a `rollback`'s read of the status and its write, it exited 1 and changed nothing. So did the second of two operators' rollbacks, and a `pause`.

**Cause.** The fix of K6 made all commands about versions and ramps one subject, of which the later one wins.

**Fix.** A rollback or a pause gives way only to a command that it would undo: a step by hand, a start or a resume. `rollback --recompute` replaces the candidate's build, so it also gives way to a patch
or a waiver of that version. Other commands keep the wide subject, since a patch that lands after a ramp has begun changes what the operator meant to ramp.

**Test.** `PrecedenceTest.aCommandThatStopsARampGivesWayOnlyToOneThatItWouldUndo`.
