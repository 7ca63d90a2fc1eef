# `audit` said "0 differences" for a tenant whose bill would double

**Found by** a tester of release 0.5, a model.

**How it showed.** With 80,001 differing rows, the node listed the largest 65,536. The command filtered that list by tenant, and printed its length as the count.

**Cause.** The tenant never reached the node.

**Fix.** The node takes `tenant` and compares only those rows. The command prints the node's count, and says when the list is short. Before `upgrade finalize` it refuses a tenant's audit whose list is short.

**Test.** `AuditCommandTest`, and `OperatorCommandsTest.anAuditShowsWhatAnotherVersionWouldBillAndChangesNothing` for the node.
