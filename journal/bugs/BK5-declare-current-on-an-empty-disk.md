# `declare-current` on an empty disk lost events in silence

**Found by** a model that read the project's records.

**How it showed.** A node with a new disk was declared current. If the other disk that held an entry was gone too, its window sealed without it.

**Cause.** The command only opened the gate.

**Fix.** A rebuilt or damaged replica knows that it lacks entries, by its commit mark. Declaring one of an input log [marks the windows](BK6-given-up-entries-sealed-as-whole.md).

Nothing shows that a copy of a disk is old. So any declaration for a log or ledger that is behind its gate puts all invoices so far in doubt, until `confirm-restore --corrections`. A lasting mark would spoil the usual case, a sound disk after a power cut. The node keeps the doubt in a file until control and the ledger have leaders, so a read in their first second can still pass.

**Cost.** The windows are incomplete even if the disk that is left had everything, since nobody can tell.

**Test.** `GivenUpEntriesTest.afterTwoDisksWereLost` and `afterTheLedgerHasGivenEntriesUpInvoicesWaitForTheOperatorsWord`.
