# `export --window` of 0.1 to 0.3 was not refused

**Found by** a tester of upgrades, a model.

**How it showed.** It wrote an invoice without levels, and exited 0.

**Cause.** As for [the old sinks](B84-older-sink-is-not-refused.md), no client names its release.

**What was tried.** Refusing by a request's shape. Both shapes that 0.1 and 0.2 send are also sent by the export of 0.5.0. The only other one of 0.3
is `/v1/adjustments/backlog`, which the sink of 0.5.0 sends.

**Fix.** As for those sinks, from cluster version 2.

**What is left.** An export that reads no window, as of a span without events, makes no call that tells it apart.

**Test.** `OldConnectorsTest.anOldExportByWindowIsRefused`.

**Since 0.7.** `OlderConnectors` and its test are deleted, with all else that served only the programs of 0.5 and earlier. It knew them by the JDK's own user agent, and so also refused a user's program that made the same call.
The upgrade steps now say to replace those programs first. An old sink still refuses a schema that a newer one has upgraded, but nothing stops it from filling a new one.
