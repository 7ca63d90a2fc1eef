# A waived recompute took a late addition's windows off the list

**Found by** a model that read the code. It was then shown on the ledger's state machine, and not on real processes.

**How it showed.** A job [added too late](R6-late-addition-is-invoiced.md), control ordered the next build's rows into place, the replay got stuck, and an operator waived it. The short rows sealed, and an invoice took them.

**Cause.** The windows left the list of incomplete ones at the order to replace, which can still be waived or give way to another recompute.

**Fix.** They leave it once the order has been carried out for all rows. Two things follow:

- The root takes the shards' progress past the order as proof. A shard that had heard of the waiver first would give a false one, so it reports none until the root has the waiver too.
- Orders can now come in between. A doubt of the version or of its model that comes then keeps the marks, and the model's patch must have come before the order.

**Wrong guess.** It was thought to need a sharded ledger. A ledger of one group waits for the replay in the same way.

**Cost.** After such a waiver the tenants of shards that were ready are refused too, until a restatement.

**Test.** `WaivedLateAdditionTest`, `AbandonedReplacementTest.norToOneThatLacksTheWaiver` and `LateAdditionsTest.norDoesOneWhoseModelIsPatchedOnlyAfterTheOrderToReplace`.
