# A second `close()` returned at once

Found by the tester who followed up the leads on connectors and clients, a model.

**How it showed.** A shutdown hook's `close()` returned while `main` was still in its own, and the JVM ended with 100,000 events
unsent.

**Cause.** Only the first caller did the work.

**Fix.** Every caller waits for the results, and the one with the least patience ends the wait.

**Cost.** None.

**Test.** `RoutingClientTest.aSecondCloseWaitsAsTheFirstDoes`.
