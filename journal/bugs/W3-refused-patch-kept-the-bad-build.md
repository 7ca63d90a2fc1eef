# A refused patch made the guard leave a bad build running

**Found by** a tester of release 0.4, a model.

**How it showed.** `v2` completed a ramp, a ramp of `v3` began, and `patch v2 --set scale=abc` was refused. When `v2`'s guard then found a difference,
it mended its own windows and left `v2` its bad code. Later windows sealed 1,000 for 1.

**Cause.** An old guard must not undo what an operator has done since. To learn of that, the rule searched the trail for a `patch` line that began with
the version's name. That line is written when the patch is ordered, before it has loaded. A patch that was still loading counted too, and could be refused afterwards.

**Fix.** The leader decides, from the timeline: only a build that has taken over is fenced. It waits with the repair while a patch loads, and writes its
decision into the entry as `keepsBuild`. Entries of release 0.4 lack that field, and replay by the old reading.

**Wrong guess.** That a fence always means a patch. The upgrade from 0.3 fences every build that was ever patched, so a guard of 0.3 needs the trail's word as well.
A field in `JobVersion` was the other way, but a snapshot of 0.4 could not have filled it.

**Others of the kind.** A job's late addition was known by words in its error, which can quote a sender's data. It is now a field of the report. Its span began at a line of the trail, and now comes from the timeline.
Whether a failure is the node's, or in a backfill, was known by how its error began, and `up` knew stopped time by a warning's words. Those are fields now.
Revoked tokens and removed nodes are still looked up in the trail, through `Departure`, which writes only the bare name there. A set of their own would be a second copy in every snapshot.

**Cost.** A repair can wait for as long as a build may load. The windows that differ do not seal meanwhile.

**Test.** `RecomputeRulesTest.aRefusedPatchDoesNotKeepAnOldGuardFromReplacingTheBadBuild`, and the two after it.
