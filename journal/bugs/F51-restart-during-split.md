# A restart just as the logs split, beside a dead node, stopped every window and all repairs

Found by the tester who checked a record of requests, a model.

**How it showed.** One holder of a log died at a split, and another restarted within its boot. Their new logs never had a leader, and no replica of any group was rebuilt.

**Cause.** Only the very process that ran before the split could found a replica without the gate. And control planned no move while a split was unfinished.

**Fix.** Any process of the same boot may, if that boot's memory shows no promise to the new log. The record is written before the replica exists. A founder that restarts before any peer has heard of it needs only one peer that has its own record and knows no incarnation of it. Control and the ledger are repaired during a split. So is a log, once its live holders have founded its new half, which they do from their own replicas.
A new log that has no leader, as after a reboot beside the dead node, holds up only its parent, which waits at the same gate.

**Wrong turns.** The kernel's boot id is not enough, since `/dev/shm` can be emptied within a boot. The token lies in the same folder as the records.

**Cost.** None that is known.

**Test.** The two tests of founders in `SameBootTest`, and in `SplitTest`, `theLedgerIsRepairedWhileANewLogCannotBeFounded` and `otherLogsAreRepairedWhileANewLogCannotBeFounded`.
