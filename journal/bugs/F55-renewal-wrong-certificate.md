# A renewal gave a moved node a wrong certificate, which it took up

**Found by** the tester of the operator's tools, a model.

**How it showed.** After a founder had moved, `certs --charter --renew` named its first address. The running node took that up, and the cluster stopped when another node was down.

**Cause.** `certs` took hosts from the charter alone, and the checks of a node's start were not made on a renewal.

**Fix.** A renewal keeps the names of the certificate that it replaces, unless others are given. A node makes the same check of host and dates whenever it loads one.

**A slip.** A certificate whose time began a few seconds later was refused once and never looked at again, as the tester of this fix, a model, showed. It is now tried until it begins.

**Test.** `RenewalTest`.
