# The sinks of 0.1 to 0.3 are not refused

This bug is **open**.

**Found by** a tester of upgrades, a model.

**How it shows.** Such a sink exits 0. Its view has no value for a level, and the tables of 0.1 and 0.2 lack backfills.

**Cause.** No client names its release, and those sinks make no call that was later withdrawn.

**What was tried.** Refusing by a request's shape. A proxy recorded the path, query and headers of each call. All 3 shapes of the sinks of 0.1 and 0.2 are
also sent by the sink of 0.5.0, which must go on working. So are 5 of the 6 of 0.3. The sixth is refused already, but comes only after a backfill of a `latest` or `distinct` meter.

The old sinks differ only in never calling `/v1/backup`. Nor does a user's own sink, which the manual invites, so a node cannot go by that either.

**A way on.** Have clients name their release, and refuse unnamed Java clients once 0.5.0 need not be served.

**To check.** `SELECT format FROM switchyard.feed` is below 7 in a schema that an older sink keeps.

**Test.** `OldConnectorsTest.anOldSinkIsRefused`, which is expected to fail.
