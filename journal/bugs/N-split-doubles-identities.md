# A split filled every node with identities, and stopped all ingest

Found by the second tester of the core, a model.

**How it showed.** Five nodes with 24 logs were at 72% of their limit. A sixth brought a split, after which every request got 429.

**Cause.** A new log inherits all its parent's identities. The split asked only for room for two more replicas on each node.

**Fix.** A node also reports whether 2.25 times its identities would fit, and logs split only when all would. The quarter is for what arrives while nothing is forgotten.

**Cost.** Logs wait to split until every node is under 44% of its limit.

**Test.** `SplitTest.logsWaitUntilEveryNodeCouldHoldItsIdentitiesTwice` and `IdentityRoomTest`.
