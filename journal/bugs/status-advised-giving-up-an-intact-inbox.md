# Status advised giving up an inbox that had an intact disk

Found by the tester of stored acks, a model.

**How it showed.** Two of three nodes came back with empty disks. After `declare-current` for one of them, `status` said "Every replica is current", and yet that each inbox "needs two of" three nodes that were all up.
The only remedy that it named was `give-up-inbox`, which drops what the third disk still had.

**Cause.** An empty node makes its replicas of inboxes only once it hears from control. The declaration that brings control back therefore finds none, and a second is needed.

**Fix.** The warning and the manual say so. It still takes two commands, and `caught_up` still ignores inboxes.

**Test.** `InboxKeeperTest.statusNamesOnlyTheInboxThatHoldsEveryLog`. On real nodes: `declared` in [the tester's rig](../testing-0.7/stored-acks.md).
