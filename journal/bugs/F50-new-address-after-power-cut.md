# After a power cut, one new address kept the whole cluster down

**Found by** the tester of replication, a model.

**How it showed.** All three machines lost power, and one came back with a new address. All ran, with whole disks, and no group had a leader after two minutes.

**Cause.** After a reboot a replica waits at its gate until both peers have answered. Peers were called at the roster's addresses, and only a leader of control can change the roster.

**Fix.** A node that the roster has elsewhere tells its peers and its seeds where it is, once a second. A peer that hears no leader of control, and finds no such node at the roster's
address, calls it at the new one until the roster changes. The answer names others that have moved, so two of them meet through a third. The fence already lets a peer call either of two processes with one name.

**What the first fix missed,** as a tester, a model, found. Control refused two nodes that had swapped addresses, each for the other's seat. Now a seat's address is free once its node has called from elsewhere.
And a machine with a new address and an empty disk made no replicas, for which its peers' gates waited. Now it does once a peer calls it there.

**An idea that was dropped** was to forget the new addresses once control has a leader. If all nodes have moved, that leader would lose its majority before it had changed the roster.

**Cost.** One more peer method, 31. If every node has moved, they need `--join` to meet.

**Test.** `MovedNodesTest`, `AddressesTest`, and the two tests of addresses in `ControlPlaneTest`. A real cluster took events 6 s after its start with one new address, and after 9 s with three.
