# A restart just as the logs split, beside a dead node, stopped every window and all repairs

Found by the tester who checked a record of requests, a model.

**How it showed.** One holder of a log died at a split, and another restarted within its boot. Their new logs never had a leader, and no replica of any group was rebuilt.

**Cause.** Only the very process that ran before the split could found a replica without the gate. And control planned no move while a split was unfinished.

**Fix.** Any process of the same boot may, if that boot's memory shows no promise to the new log. The record is written before the replica exists. A founder that restarts before any peer has heard of it needs only one peer that has its own record and knows no incarnation of it. Control and the ledger are repaired during a split. Logs still are not, since new ones are founded beside their parents.

**Wrong turns.** The kernel's boot id is not enough, since `/dev/shm` can be emptied within a boot. The token lies in the same folder as the records.

**Cost.** None that is known.

**Test.** The two tests of founders in `SameBootTest`, and `SplitTest.theLedgerIsRepairedWhileANewLogCannotBeFounded`.
