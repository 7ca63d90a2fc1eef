# Windows sealed as whole after their entries were given up

**Found by** a model that read the project's records.

**How it showed.** After all three copies of a log had lost entries, `declare-current` let it go on, and its windows sealed without those events. A new leader of control that had lost decisions could also make one before any node had called it.

**Cause.** Nothing told the ledger of the loss. Control held back only once it had seen a node that was ahead.

**Fix.** The node first has the ledger record a flaw, for all tenants and every window that is unsealed or could hold an early event. Only then does the log go on. No restatement ends that flaw. A new leader of control decides nothing until two nodes have called.

Lost backfills, and entries that the ledger itself gives up, can be of any window. They put [all invoices in doubt](BK5-declare-current-on-an-empty-disk.md).

**Not covered:** a cluster that is not finalized yet, where the command only says so.

**Cost.** A step and a cause of the second cluster version. After an election, commands wait some 100 ms longer.

**Test.** `GivenUpEntriesTest.afterAllThreeCopiesOfALogWereLost`, and `LostDecisionsTest.aNewLeaderTakesNoCommandBeforeAnotherNodeHasSaidWhatItKnows`.
