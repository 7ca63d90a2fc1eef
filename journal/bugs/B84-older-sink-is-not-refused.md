# The sinks of 0.1 to 0.3 were not refused

**Found by** a tester of upgrades, a model.

**How it showed.** Such a sink exited 0. Its view had no value for a level, and the tables of 0.1 and 0.2 lack backfills.

**Cause.** No client names its release, and those sinks make no call that was later withdrawn.

**What was tried.** Refusing by a request's shape. A proxy recorded the path, query and headers of each call. All 3 shapes of the sinks of 0.1 and 0.2 are
also sent by the sink of 0.5.0, which must go on working. So are 5 of the 6 of 0.3. The sixth is refused already, but comes only after a backfill of a `latest` or `distinct` meter.

The old sinks differ only in never calling `/v1/backup`. Nor does a user's own sink, which the manual invites, so a node cannot go by that either.

**Fix.** Clients now send `User-Agent: switchyard/RELEASE`. From cluster version 2, `OlderConnectors` refuses two calls if they have the JDK's own agent: a window with `?wait=0ms`,
and the feed with `limit=500` and a wait in `ms`. Every earlier connector writes those, and the manual has neither.

Refusing the JDK's agent on any call was rejected: over TLS, a user's own Java program has the same headers.

**Cost.** The connectors of 0.5.0 stop at `upgrade finalize`, and against a new cluster. The manual of 0.5.0 already has them upgraded before that, and they have losses of their own.
Until then, or behind a proxy that replaces the agent, the oldest are still served.

**To check.** `SELECT format FROM switchyard.feed` is below 7 in a schema that an older sink keeps.

**Test.** `OldConnectorsTest.anOldSinkIsRefused`.

**Since 0.7.** `OlderConnectors` and its test are deleted, with all else that served only the programs of 0.5 and earlier. It knew them by the JDK's own user agent, and so also refused a user's program that made the same call.
The upgrade steps now say to replace those programs first. An old sink still refuses a schema that a newer one has upgraded, but nothing stops it from filling a new one.
