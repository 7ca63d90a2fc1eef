# Damaged adjustments ended every node at each start

**Found by** a tester of disks, a model.

**How it showed.** With one flipped bit near the head of sealed history in all three copies of the ledger, the nodes exited at every start, and so took no events.

**Cause.** A start reads the newest adjustment's number, on a thread where any failure ends the node. So did an entry that read adjustments, and the storing of a sealed window, which looks for its header first.

**Fix.** Damage on those threads ends only the replica's run. Its state is put out of use: it applies, answers and snapshots nothing until it is restored. Skipping the entry
would give its numbers to later adjustments. The replica then takes a peer's snapshot, or waits for one while `status` names the file.

**Limit.** While no copy can read a block that a start or an entry needs, the ledger stays stopped: events are accepted, but no window can be read, and no backup taken. One good copy mends all three, and `status` says so.
On a real cluster, the file was put back on one node, and all 1,640 adjustments and the event that was accepted meanwhile could be read.

**Tests.** `LedgerMachineTest`, and `WriteBehindStoreTest.aWindowThatMeetsDamageAsItIsStoredStaysReadableAndNoSnapshotLacksIt`.
