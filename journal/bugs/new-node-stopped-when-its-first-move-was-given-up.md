# A new node stopped when the first move to it was given up

**Seen** as a loaded cluster grew from three nodes to six ([the scene `kills`](../testing-0.7/room.md)). A log's leader changed just after it had invited the new node, which deleted its empty replica.
A second later the node ended with "it cannot trust its own state". Nothing was lost, but the other nodes' moves by count then waited for it.

**Cause.** `LoneLeaderWatch` calls logs busy when the sum of their applied indexes has grown by more than four for each. An empty replica's index is -1, so its removal took the sum from -1 to 0, which is more than four for each of no logs. It then asked for the first log's leader.

**Fix.** A node without a log watches nobody.

**Why no test saw it.** The class had only a system test, in which every node keeps its logs. The replica must also be there at one look and gone at the next.

**Test.** `LoneLeaderWatchTest.aNodeThatLosesItsOnlyLogBeforeTheFirstEntryCallsNobody`.
