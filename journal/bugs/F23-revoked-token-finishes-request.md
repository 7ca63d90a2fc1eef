# A revoked token finished a request that it had begun

**Found by** the tester of the operator's tools, a model.

**How it showed.** A request's head was sent, its token was revoked, and the body came 40 s later. The command ran, and made a new operator token.
A long poll likewise returned adjustments that were made after the revocation.

**Cause.** The token was checked once, at the head.

**Fix.** `Exchange` checks it again when the body is whole, before the reply to a read, and before each part of a long reply. What a POST has done is
still told, since a token may revoke itself.

**Cost.** One more hash of the token for each request.

**Test.** `RevokedTokenTest`.
