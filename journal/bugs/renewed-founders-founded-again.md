# Renewed founders founded a second cluster

**Found by** a model that drained all three founders, wiped their disks, and started them with the service file's command line.

**How it showed.** The cluster ran on three later nodes, and called the founders down. The founders made a new cluster with the same id and its first token. Once its time was confirmed,
senders with all six addresses had 3,980 resends accepted again, and 14,000 new events never reached the real totals.

**Cause.** An empty founder asks only the other founders and its `--join` addresses. Nobody calls a node that holds no replica.

**Fix.** [Control's replicas knock](../founding-once.md), and an empty founder listens for a second first.

**Test.** `OneCommandLineTest.foundersThatAreAllRenewedAtOnceJoinTheClusterThatHasMovedToOtherNodes`.
