# A job that hung in its second `configure` was never noticed

**Found by** a review of the code by a model, which did not show it on the running system.

**How it showed.** Each run makes an instance of the job. If that call blocked, windows stayed pending with no stuck report and no restart.

**Cause.** The watchdog looked only at events, and the worker went on beating.

**Fix.** The watchdog also counts looks at one `configure`. After 60, as long as the node gives the first load, the worker says why and ends, so its version shows as stuck. The 10 s of an event would have broken jobs that load slowly and work today.

**Test.** `RunnerTest.aConfigureThatNeverReturnsIsAHangAfterAMinute`.
