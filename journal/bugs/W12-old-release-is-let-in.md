# A client or node of 0.3 was let into a cluster of 0.4

Found by the tester of ramps, a model.

**How it showed.** The values `007`, `07` and `7`, sent through a Java client or a node of 0.3, sealed as a distinct count of 1. Through 0.4 they gave 3. One such node also made `rollback` fail.

**Cause.** The hello held one number, `Frame.WIRE_VERSION`, which a contributor had to remember to raise with any change to any message. 0.4 changed the decoder and several messages, and nobody did.

**Fix.** The number is raised once more, and a hello now names its release and the cluster versions that it supports ([the design](../cluster-version.md)). A refusal names both releases.
Releases before 0.5 say nothing else of themselves, so they are all "0.4 or earlier".

**Cost.** None that shows: two comparisons of integers for each request.

**Test.** `RpcTest.releasesUpTo04AreRefusedWithBothReleasesNamed`, which failed with the old number.
