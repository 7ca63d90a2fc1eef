# A node that could start no worker kept leading

**Found by** a model that read the project's records.

**How it showed.** With under 32 free descriptors, a node's windows stayed pending until it was drained.

**Cause.** Control showed the report, and did nothing about it.

**Fix.** Its leaders are handed over, and it is given none until a worker starts.

**Cost.** None.

**Test.** `MembershipTest.aNodeThatCannotStartAWorkerLeadsNothingUntilItCan`.
