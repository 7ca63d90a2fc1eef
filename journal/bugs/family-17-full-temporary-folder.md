# A full temporary folder rolled back a good candidate

**Found by** a review of the code by a model, which did not show it on the running system.

**How it showed.** Rows that outgrow a worker's heap go to the temporary folder. If that failed, the job was reported as stuck on the event in hand, and the guard rolled back.

**Cause.** `Runner` took every exception for the job's.

**Fix.** A failure of the folder is reported with no event. The guard counts neither it nor the lag that it causes against the candidate, so the plan waits, and `status` says to make room. Comparing with the base on that node was rejected: only one of the two may need to spill.

**Test.** `RunnerTest.aTemporaryFolderThatFailsIsNotBlamedOnAnEvent` and `PlanTest.aFullTemporaryFolderHoldsThePlanAndIsNotBlamedOnTheCandidate`.
