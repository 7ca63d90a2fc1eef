# A ramp made the unchanged base stuck, on traffic within the limit on rows

**Found by** a tester of release 0.5, a model.

**How it showed.** A job made 640,001 rows of 23,200 events. Once a ramp took another tenant away, it was stuck, and `restate` failed too.

**Cause.** A run earned rows only for the events that it computed.

**Fix.** It earns them for every event of the log that it passes.

**Cost.** During a ramp, each version may make the whole log's share of rows.

**Test.** `MetersTest.theEventsOfALogEarnRowsThoughAnotherVersionComputesThem`.
