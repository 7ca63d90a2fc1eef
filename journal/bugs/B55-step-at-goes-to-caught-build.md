# A waiting step gave all tenants to a build that cannot run

**Found by** a tester of release 0.5, a model.

**How it showed.** A candidate was caught keeping state while a step with `--at` waited. The step was taken.

**Cause.** Only the command was checked.

**Fix.** Every automatic step asks the same question, and waits for the patch.

**Cost.** None.

**Test.** `NamedTimeTest.aStepWaitsWhileItsCandidateCannotRun`.
