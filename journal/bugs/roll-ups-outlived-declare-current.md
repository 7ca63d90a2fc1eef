# Roll-ups outlived `declare-current`

**Seen.** By reading, before any release had roll-ups. It was not reproduced on real nodes, where it takes a reader that holds no replica of the ledger.

**Cause.** A roll-up is a node's copy of sealed windows, which never change. But `declare-current` on an old disk takes the ledger back, and windows may then seal again with other rows.
A node that stayed up added the new ledger's adjustments to the old ledger's rows. Once the operator had confirmed the loss and backfilled what was missing, that node's invoices would have counted those events twice.

**Fix.** The ledger stores a mark that changes whenever it records such a disk. Its leader gives the mark with each period's standing, and a node drops all its roll-ups when it differs.

| Other option | Why not |
| --- | --- |
| Drop them while the flaw shows | A node that reads nothing until `confirm-restore` never sees it. |
| Drop them with each new leader of the ledger | Every failover would cost about 15 s of slow months, and a shard can lose entries under the same leader. |
| Count the declarations | The old disk may lack an earlier one, so a count can repeat. The mark is the ledger's time. |

**Test.** `RolledUpUsageTest.windowsThatSealedAgainAfterDeclareCurrentAreReadAgain` and `HistoryMarkTest`.
