# A reply that took over 120 s stopped the sink for good

Found by the tester of connectors, a model.

**How it showed.** A window of 14 MB on a link of 100 KB/s was cut off and read again for ever.

**Cause.** The watchdog for frozen nodes timed the whole body.

**Fix.** `StallGuard` times each read, with a limit of a minute.

**Cost.** None.

**Test.** `HttpCallsTest.aBodyMayTakeAnyTimeAsLongAsItKeepsComing`.
