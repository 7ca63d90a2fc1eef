# An event with no value ended a sound job's level

**Found by** a tester of the fix for [an explicit zero](B58-zero-does-not-end-level.md), a model. No release had it.

**How it showed.** A job gave 5 GB free, billed whole terabytes, or threw on odd or huge values. A heartbeat ended its level: 16 billed for 96. A job that counted up to its value hung.

**Cause.** The job was tried with 1 and 2^30 only, and with none after it had thrown.

**Fix.** It is tried with nine rising values, up to the first that sets the level, and a throw ends only that try.

**Still open.** No list of values suits every job. One that counts up to its value, and then sets zero whatever that was, counts as hung. No fix is possible while `value()` returns zero: one job may set zero for all values but one, and another for all, and no number of runs tells them apart. `JobTesterTest.norDoesOneFromAJobThatPricesOnlyOneSize` is expected to fail. A job that asks `hasValue()` is never misjudged.

**Cost.** Nine more runs for a stop with no value, if the job has read `value()`.

**Test.** `JobTesterTest.norDoesOneFromAJobThatRefusesSomeValues` and `norDoesOneFromAJobThatBillsWholeTerabytes`.
