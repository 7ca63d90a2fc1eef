# No warning that the authority ends, if `ca.pem` had another

**Found by** a tester of release 0.5, a model.

**How it showed.** The authority had three days left, and `status` gave a year.

**Cause.** `NodeTls` took the latest end of all authorities in the file.

**Fix.** It takes only those that the node's chain rests on.

**Test.** `RenewalTest.aCertificateEndsWithItsOwnAuthorityThoughTheFileHasALaterOne`.
