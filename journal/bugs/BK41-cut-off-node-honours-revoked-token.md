# Open: a node that is cut off honours a revoked token

**Found by** a reviewer of the known limits, a model.

**How it showed.** A node that missed a revocation answers the token with 200 until it is back, though it knows that it is out of touch.

**Cause.** `RouteTable.authorize` and `Ingest` ask `TokenDoubt` only about tokens that the node does not know.

**Fix.** None yet, and none was tried. The lead is to refuse all tokens once the node's copy is old. That would also lock operators out during an outage.

**Cost.** None.

**Test.** `CutOffTokenTest`, which is expected to fail.
