# The archive deleted the events of unsealed windows

**Found by** a tester of release 0.5.0, a model.

**How it showed.** A job was stuck for longer than `--keep-archive`. `status` showed a sound archive, and nothing could be restored from it.

**Cause.** Expiry assumed that windows seal on time.

**Fix.** Before it expires anything, an archiver asks `RestorePoint` from when a restore would read. `status` warns while the archive begins too late for the unsealed windows.

**Cost.** Each look for expired segments reads every log's newest header. There are a hundred looks in each `--keep-archive`.

**Test.** `RelivingTest.theEventsOfUnsealedWindowsDoNotExpire`.
