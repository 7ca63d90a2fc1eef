# Added nodes made no room for identities

**Found by** a model that filled three nodes with identities and did what `status` advised.

**How it showed.** With five nodes, new events still got 429 a minute later. One of the old nodes held all three logs, and two others held one each.

**Cause.** There were two.
- The balancer evens out replicas, and counts control and the ledger like logs. Every node had three, so it was content. Only logs hold identities.
- A node took a log only if two more would fit, since two may arrive at once. So one log in 34% of its memory was all that it took. The same rule kept a dead machine's
  logs from being rebuilt on half-empty nodes. It mattered little while only `lateness` had to fit.

**Fix.** A node takes a log if one more fits, and two at once only if those do. A node with no room for another gives a log to one that has at least two fewer.
Each such move narrows a difference, so they end. The balancer then evens out with control and the ledger, since a log does not fit back.

**Tried on paper.** Evening out logs apart from other replicas, always. That would put more logs beside the ledger of a large cluster, which is kept from them on purpose.

**What is left.** Logs are whole, and do not split while memory is short. Three logs on four nodes leave one node with all three, and nodes beyond nine add nothing.
A new log inherits all of its parent's identities, since a stored fingerprint does not tell which half its event would go to. So from two thirds full, five to eight nodes have no more room than four.
The two logs could share the parent's filters on one node, but moving one of them away would then free nothing. That is [still open](BK47-full-nodes-cannot-split.md).

**Tests.** `RememberTest.addedNodesTakeLogsOffNodesThatAreFullAndTheLogsStayThere`, `aNodeWithLittleMemoryToSpareIsSentOneLogAtATime`, and `IdentityRoomTest`.

**Beside it.** When another program filled one disk, `status` said that new events get 429, which they did not, and advised a shorter `--remember`, which cannot be taken back. It now says to free the disk.
