# With 50 free descriptors, a worker was not started again

Found by the tester of the client's and descriptors' fixes, a model.

**How it showed.** A log's leader had 50 free descriptors when its worker died. Windows stayed pending, and `status` named no cause.

**Cause.** [The check before a start](N-failed-worker-start-crosses-replies.md) asked for 64, though a start takes ten. A start that made no process was only logged.

**Fix.** It asks for 32. `status` shows the version as stuck on that node, with the error. The guard takes that for the machine's fault, and not the candidate's.

**Not covered.** A node with fewer keeps the lead of its logs, so windows wait until it has descriptors again or is drained.

**Test.** `ChildProcessesTest.aShortageRefusesStartsWhileItLastsAndClosesNothing` and `SupervisedTest.aProcessThatTheNodeCannotStartIsReportedAndNotBlamedOnTheJob`.
