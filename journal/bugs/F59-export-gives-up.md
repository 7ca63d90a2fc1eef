# `export` never finished once one request took over 10 s

Found by the tester of connectors, a model.

**How it showed.** A period of 20 million rows gave exit 3 every time.

**Cause.** A node sorts a reply before its first byte, and the call's timeout took that for a dead node.

**Fix.** A large read waits for up to an hour, as long as its node answers `/healthz`. A frozen node is still left after 10 s.

**Cost.** Behind a load balancer the probe may reach another node, and then the balancer's own timeout decides.

**Test.** `HttpCallsTest.aLargeReplyIsAwaitedPastTheTimeoutWhileItsNodeIsAlive`.

**Other ways.** The first fix wanted a 200 from the probe, and so gave up behind a proxy that passes only `/v1/` on. Any answer counts now.
