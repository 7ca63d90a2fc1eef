# `audit --version` ran a node out of memory

**Found by** the tester of ramps, a model.

**How it showed.** The owner's window had 50 rows. The other version made 1.8 million from the same events, and the node that took the call ended.

**Cause.** Only the ledger's rows were measured. The replays and the list of differences had no limit.

**Fix.** The replays stop at a 32nd of the heap, or at twice the table of the ledger's rows, and the call answers 413. The list has one difference for each 8 KiB of heap at most, and `differing` still counts all.

The first limit was six times the ledger's rows as stored. A second tester showed that it refused a plain audit of 300,000 short rows, which take nine times their size in a table.

**Test.** `MetersTest.anAuditWhoseVersionMakesTooManyRowsIsRefused`.
