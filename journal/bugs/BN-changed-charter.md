# Nothing checked that a node's charter was the cluster's

**Found by** a tester of the core, a model.

**How it showed.** One node's copy had passed through a tool that rounds large numbers, which changed the fingerprint key. Once it led, 90 events were invoiced as 180. After `lateness_s` was edited and the nodes restarted, a sealed invoice of 1,000 read 0.

**Cause.** Nodes compared only the cluster's id and the peer secret.

**Fix.** A node stores digests of the parts that decide numbers, and does not start if one has changed. An empty node attaches them to the calls by which it learns of the cluster or founds it, and is refused by name. It calls no replica before it has passed.
Mixing them into the peer secret was turned down: that names no cause, and does nothing for a cluster that 0.5.0 founded.

**Cost.** One small file. A node that already has data trusts the charter with which it first starts 0.6.0, so copies that differ already are not noticed.

**Test.** `ControlPlaneTest.aNodeThatHasRunDoesNotStartWithAChangedCharter` and `anEmptyNodeWithAnotherCharterIsToldNothingAndCallsNoReplica`.
