# A half restated span was invoiced with no mark

**Found by** a model, by reading.

**How it showed.** After `restate --abandon`, `usage` said `sealed` and `export` exited 0, with some of a tenant's windows restated and some not.

**Cause.** Abandoning and finishing were the same mark in the ledger.

**Fix.** Abandoning moves the correction to a list of `LostCorrection`s, which backups carry. Readers treat such a span as they treat an incomplete window: `usage` answers 410 unless it is given `incomplete=true`,
and `export` needs `--allow-incomplete`. A restatement of the span that finishes takes it off the list. Tenants that the restatement had not touched keep their sealed `usage`.

**Not chosen.** A flag on a reply that is still `sealed`: a program that does not know the flag would invoice it. Marking every tenant: one meter that is too large to restate would cost everyone their invoice.

**Left.** Spans that 0.4 abandoned left no trace, and stay unmarked.

**Since [revisions](../revisions.md)** a restatement is never recorded in part, so abandoning it leaves nothing to mark. The mark stays for a span that 0.4 left half restated.

**Test.** `OlderRestatingTest.oneThatIsAbandonedAfterTheUpgradeLeavesItsChangedTenantsIncompleteUntilTheyAreRestated`, and `RestateTest.aRestatementThatFailsHalfWayHoldsUpItsInvoicesAndLeavesNothingIfAbandoned`.
