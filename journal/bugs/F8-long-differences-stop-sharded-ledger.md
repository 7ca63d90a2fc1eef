# Long dimensions in a ramp's differences stopped a sharded ledger

**Found by** the testers of an event's path and of ramps, both models.

**How it showed.** After 100 events with 8,000 control characters in their dimensions, during a ramp with `--expect-diff`, no window turned final again. No log line said why.

**Cause.** A comparison listed 100 differences with their whole dimensions, 4.9 MB as JSON. It travelled in the same report as the shard's cursors, and a log entry holds 4 MiB.

**Fix.** `Comparison.brief` cuts each `detail` to 300 characters, and ends the list at 32 KiB. Findings, breaches and shadows' results are cut when they are made and when they are read,
so a snapshot of release 0.3 is freed too. An entry that is too large is now logged.

**Cost.** `diff` shows the start of a long row's name, and may list fewer than 100 rows. `audit` still shows whole names.

**Test.** `LargeComparisonsTest.aShadowsLongDimensionsAreKeptInLittleRoom` and `soAreAGuards`.
