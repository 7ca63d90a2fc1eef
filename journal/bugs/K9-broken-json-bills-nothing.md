# Slightly broken JSON under another content type billed 0

**Found by** the authors, who wrote it down as a limit; the tester of known bugs, a model, showed it on a cluster.

**How it showed.** Under `text/plain`, `{"value": 500}` billed 500, but with a trailing comma it was accepted and billed 0. That used up its identity.

**Cause.** Data that began with a brace and did not parse was taken for opaque bytes.

**Fix.** It is refused if it resembles an object: a brace and a quoted key, or plain text with members between braces. Refusing all that begins with a brace
would have refused one in 256 binary bodies.

**A wrong first try.** It dropped all NULs to see UTF-16, and took any word before a colon for a key. The tester of these fixes, a model, had valid protobuf and Avro
refused whenever a length in them was 123.

**Test.** `CloudEventsTest.brokenJsonIsRefusedWhateverTypeItDeclares`.
