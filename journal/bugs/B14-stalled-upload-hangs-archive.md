# A stalled upload over TLS was never given up

**Found by** a tester of stores in the field, a model.

**How it showed.** The store stopped reading one upload, and `archived_through` stood still for as long as that connection lasted.

**Cause.** The JDK's client aborts by closing the TLS socket, which waits for the lock that the stuck write holds.

**Fix.** S3's calls go through Apache's client, the default of AWS's, which closes the plain socket. A thread that is left behind would keep megabytes for each stall, and a socket factory of our own would lose the SDK's proxy settings.

**Cost.** Four more jars. Each write ends its connection: MinIO drops one after a refused write, and the pool handed those out until the tries were used up.

**Test.** `S3FaultsTest.anUploadThatStallsInTlsIsGivenUpAndSentAgain`.
