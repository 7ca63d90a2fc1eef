# Slightly broken JSON under another content type billed 0

**Found by** the authors, who wrote it down as a limit; the tester of known bugs, a model, showed it on a cluster.

**How it showed.** Under `text/plain`, `{"value": 500}` billed 500, but with a trailing comma it was accepted and billed 0. That used up its identity.

**Cause.** Data that began with a brace and did not parse was taken for opaque bytes.

**Fix.** It is refused if it resembles an object: a brace and then a key, the start of one, or the word `value`. Refusing all that begins with a brace
would have refused one in 256 binary bodies.

**Test.** `CloudEventsTest.brokenJsonIsRefusedWhateverTypeItDeclares`.
