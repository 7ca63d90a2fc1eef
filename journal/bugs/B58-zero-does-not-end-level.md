# A Java job's explicit zero did not end a level

**Found by** a tester of 0.5.0, a model.

**How it showed.** A job read `value()`, and then set `BigDecimal.ZERO` for a stop that had no value. The machine billed 128 vCPU-seconds for 16.

**Cause.** `JobCall` took every zero for a missing amount once the job had read a missing value.

**Fix.** The job is run again with a value, and bills nothing in that run. If it still sets zero, that is a stop. See [the options](../levels-and-doubts.md#a-zero-or-a-missing-value). Lanes follow this from cluster version 2 on. Backfills and restatements always do, so `restate` mends what 0.5.0 billed.

**Cost.** Up to nine more runs of the job for such an event.

**Test.** `JobTesterTest.aStopWithNoValueEndsItsLevelThoughTheJobHasReadThat`, and `RunsOfOneEventTest` for the gate.
