# A young archive lacked identities

**Found by** a tester of release 0.5.0, a model.

**How it showed.** An archive was turned on after the log had been trimmed. After a restore, a resend with a new time counted twice, one minute into a memory of a day.

**Cause.** Identities were computed from archived events alone, and the restore cut its span to what the archive had, in silence. `--keep-archive` below `--remember` did the same.

**Fix.** An archive that begins within a log first copies the identities that the log had at that checkpoint. Events stay for at least `--remember`. A restore from an archive that lacks some, as one of release 0.5 may, is refused until `--remember` names the shorter span.
Identities that reached a restored log before its first tick now pass to the next restore too. That was found by reading, and has no test.

**Cost.** 12 bytes for each remembered identity, once, before the first events are archived. Segment headers have one more field at cluster version 2.

**Test.** `RelivingTest.anArchiveThatBeginsWithinALogHasItsEarlierIdentitiesHoweverOftenTheStoreFails` and `oneThatLacksThemIsRefusedUntilTheOperatorNamesTheShorterSpan`.
