# One tenant's late events held up everyone's acks

**Found by** the tester of faults, a model.

**How it showed.** With 150,000 too-late events a second on three one-core nodes, other tenants' ack p99 rose from 0.07 s to 3.5 s, and to 7 s in a later run.

**Cause.** Each cost two SHA-256 hashes, a read and a write on three nodes, and the verdicts of its whole run waited for the copies.

**Fix.** [They go into the input log](../refusals-in-the-log.md), which has the costs. The p99 is now 0.09 s.

**Test.** No test asserts speed. `AdmissionTest.anEventThatIsTooLateOrTooEarlyIsInEveryReplicasListBeforeItsSenderHears` shows the path.
