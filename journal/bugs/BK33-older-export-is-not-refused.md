# `export --window` of 0.1 to 0.3 is not refused

This bug is **open**.

**Found by** a tester of upgrades, a model.

**How it shows.** It writes an invoice without levels, and exits 0.

**Cause.** As for [the old sinks](B84-older-sink-is-not-refused.md), no client names its release.

**What was tried.** Refusing by a request's shape. Both shapes that 0.1 and 0.2 send are also sent by the export of 0.5.0. The only other one of 0.3
is `/v1/adjustments/backlog`, which the sink of 0.5.0 sends.

**Test.** `OldConnectorsTest.anOldExportByWindowIsRefused`, which is expected to fail.
