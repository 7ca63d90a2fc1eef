# An event that took 5 s counted as hung

**Found by** a tester of 0.5.0, a model.

**How it showed.** The version was stuck on "the job did not return within 10 s".

**Cause.** The watchdog timed the billing run and the witness's two as one. It also took the first events of two blocks in one entry for the same event.

**Fix.** It times each run by itself.

**Cost.** None.

**Test.** `RunnerTest.eachOfTheWitnesssRunsHasTheWholeTimeLimit`.
