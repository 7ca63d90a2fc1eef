# A retried ramp shipped the old code

**How it showed.** The guard rolled `v2` back and, to repair its windows, gave it `v1`'s build. A pipeline then ran the same `ramp start`
and `ramp status --watch`. The guard compared `v1`'s code with itself, and both commands exited 0. `v2` had 100%, and none of its code ran.

**Cause.** A repair replaces a version's build, and control kept no account of that. `rollback --recompute` and `patch --like` do the same.
A patch starts from the present build, so it had two more ways to go wrong. `patch v2 --set x=1` kept the base's jar, and `patch v2 --jar fixed.jar` kept the base's settings.

**Fix.** `JobVersion.borrowed` lists the parts that were replaced: the jar, and the keys of settings. A patch strikes off those that it
names, once its build has loaded. While any is left, the version gets no more traffic, and the refusal spells out the patch.

| Other option | Why not |
| --- | --- |
| Refuse a candidate whose code equals the base's | Ramping a twin is a fair rehearsal. And once `v3` is the base, `v2` with `v1`'s code would pass. |
| Let `ramp start` put the version's own build back | That is the build that the guard found wrong, its jar may be gone, and a ramp would hide a patch. |
| Refuse after an operator's `patch --like` too | It was tried first. Three existing tests ramp after such a patch, as 0.6's manual allows, and the operator has named the code. The ramp's reply and `status` now say whose it is. A pipeline that retries after that patch, and reads only exit codes, still ships the base's code. |
| Let a patch start from the version's own last build | It changes what a documented command does, silently. |

**Limit.** The field needs cluster version 3. For a build that was replaced before, control looks in the trail. Then `status`
does not show it, and any patch that changes the code lifts it.

**Test.** `BorrowedCodeTest`.
