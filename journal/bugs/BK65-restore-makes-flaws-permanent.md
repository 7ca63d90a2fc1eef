# A restore from an archive made every flaw permanent

**Found by** a tester of release 0.5.0, a model.

**How it showed.** A caught build's windows stayed incomplete even after `restate`.

**Cause.** `Revisions.inherit` assumed that no events come with a restore.

**Fix.** Flaws and orders of windows whose events have come along stay as they were, so a recompute or a restatement ends them as it would have.

**Cost.** None.

**Test.** `RestoreTest.afterAnArchiveAFlawCanStillBePutRightWhereTheEventsHaveComeAlong`.
