# A failed `certs --renew` destroyed the node's key

**Found by** a tester of release 0.5, a model.

**How it showed.** With the operator's own RSA authority, it exited 3 and had overwritten `node.key`.

**Cause.** It wrote the key before it signed, and could sign only with ECDSA.

**Fix.** It signs by the key's kind, and checks the signature against `ca.pem`, before it writes anything.

**Test.** `RenewalTest.aRenewalSignsWithAnAuthorityOfRsa` and `aRenewalWithTheWrongKeyChangesNothing`.
