# The trail lacked the commands that change invoices

**Found by** a tester of release 0.5, a model.

**How it showed.** One token restated an invoice to 0, and another ran `late bill`. Nothing named either.

**Cause.** Only control's own commands reached the trail.

**Fix.** `TrailedRoutes` wraps every operator's POST that does not go to control, so a new route is noted too. The note comes first, and says "requested": one made afterwards could be lost with the node. Control refuses it for a revoked token. Until `upgrade finalize`, the note goes to the node's log.

**Cost.** These commands need control to have a leader.

**Test.** `TrailedRoutesTest` and `RestateAccessTest.theTrailNamesWhoeverAsksToChangeAnInvoice`.
