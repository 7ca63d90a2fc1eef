# A running node took up a certificate that its authority had not signed

**Found by** a tester of the operator's tools, a model.

**How it showed.** `node.pem` and `node.key` of another authority were copied without their `ca.pem`, or a second before it. The node used them, and no client could connect.

**Cause.** [The earlier fix](N-renewal-makes-new-authority.md) compared only the old `ca.pem` with the new one.

**Fix.** A running node also keeps its certificate unless the JDK's trust manager accepts the new chain under `ca.pem`, for a server and for a client. A first try asked only whether any link was signed by an authority. A tester of the fix, a model, had a leaf taken up beside the wrong intermediate.

**Test.** `RenewalTest.aRunningNodeKeepsItsCertificateIfTheNewOneIsOfAnotherAuthority` and `aRunningNodeKeepsItsCertificateIfTheNewChainHasAGap`.
