# A label of Latin-1 split a tenant in two

**Found by** a tester of edge cases, a model.

**How it showed.** UTF-8 JSON with `charset=ISO-8859-1` was billed to `MÃ¼ller GmbH`. Sent again without the label it had another identity, and was billed to `Müller GmbH` too.

**Cause.** The node believed the label, and any bytes are valid Latin-1. [An earlier fix](F38-binary-mode-ignores-charset.md) had spread that to binary mode, where it garbled dimensions.

**Fix.** Both conversions are deleted, as RFC 8259 gives the parameter no effect. What is not UTF-8 is refused, and the message says so. That includes `text/*` data,
or `5` in UTF-16 would count with no amount. Converting only what is not valid UTF-8 was the other way, but it is a guess, and an identity must not rest on one.

**Cost.** A sender of true Latin-1 or UTF-16 must change. It learns that from its first refusal.

**Tests.** `SenderHabitsTest.jsonIsUtf8WhateverCharsetItsLabelNames`, `DeclaredTypesTest`.
