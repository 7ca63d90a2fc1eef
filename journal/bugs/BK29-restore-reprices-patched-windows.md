# A restore reprices the unsealed windows that a patch fell into (open)

**Found by** the model that wrote the restore.

**How it showed.** Events from before a plain `patch` get the new price, if their window was unsealed at the loss.

**Cause.** An archive has neither the replaced build nor unsealed rows. Each log also changed builds at a commit of its own, which other logs cannot repeat.

**Fix.** **The old numbers still do not come back.** Those cells now get an order, so their invoices wait until an operator restates them or accepts them with `restate --abandon`. [The design](../restore-decides-nothing.md) has the ways to a whole fix.
Also open: after a planned move, the new cluster's first version bills backfills into old windows, since a file carries no builds.

**Cost.** After such a restore, one more command, even if the patch changed no number.

**Test.** `RestoredPatchesTest.theInvoiceOfAWindowThatAPlainPatchFellIntoWaitsForAnOperator`. `suchAWindowKeepsThePriceOfItsEarlierEvents` is expected to fail.
