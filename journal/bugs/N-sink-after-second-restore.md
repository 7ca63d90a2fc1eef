# The sink never brought back what it had set aside

**Found by** a tester of clients and connectors, a model.

**How it showed.** An old backup was restored by mistake, and the sink set later adjustments aside. The right backup was then restored under the same charter. `--once` exited 0 with 10 events in the view, where 17 was right.

**Cause.** A takeover kept the schema's positions, and only removed rows.

**Fix.** A takeover reads both feeds again from their start, and takes the adjustments that return out of `superseded_adjustments`. Windows that return [leave `superseded_windows` too](N-sink-keeps-returned-windows-aside.md).

**Cost.** After a restore the sink goes through the whole history once.

**Test.** `PostgresSinkTest.whatARestoredClusterLacksIsSetAsideAndAnExpiredWindowIsNeverItsAdjustmentsAlone`.
