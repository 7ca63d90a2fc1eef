# `ramp status --watch` never ended after a step by hand

**Found by** a tester of release 0.4, a model.

**How it showed.** An operator ended a plan with `ramp set v2 0`, and the pipeline that watched it hung.

**Cause.** The watch waited for the ramp to end. A ramp that is set by hand has no plan, so it never ends by itself.

**Fix.** The watch ends with the plan, and exits 1 unless the ramp is complete. A plan can also wait for ever, when it is paused or has no traffic, so `--timeout` exits 3.

**Test.** `RampCommandsTest.aWatchEndsAtItsTimeoutOrOnceAStepByHandHasEndedThePlan`.
