# The guard's repair ended control at every start

**Found by** the tester of ramps, a model.

**How it showed.** After a second, unfinished upload of the founding jar, a difference under the guard ended every replica of control, and again at
each start.

**Cause.** The founding jar counts as one chunk, so the first chunk of an upload made it look incomplete. The repair checked the jar, and only an
operator's command had its refusal caught.

**Fix.** Copying a running version's code checks no jar, and a jar that a build uses counts as present. Any entry that throws is undone, and the
trail shows it as `void`. An old log's fatal entry now does what it was meant to. The simulator uploads chunks in any order, and fails on a void
entry.

**Cost.** None.

**Test.** `OlderEntriesTest`: `theGuardRepairsWhileTheFoundingJarIsUploadedAgain` and `anEntryThatFailsHalfWayChangesNothing`.
