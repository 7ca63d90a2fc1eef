# One request within the limits ended a node with a small heap

**Found by** the tester of clients, a model.

**How it showed.** One binary-mode event of just under 16 MiB ran a node with 256 MiB out of memory. So did a structured body in windows-1252.

**Cause.** The data was copied as Base64, as JSON and as a string before its limit of 128 KiB was looked at. A change of charset held the whole body as characters.

**Fix.** Wrapped data of over 1 MiB is refused before any copy. A charset is converted a little at a time, and the result has the body's limit of 16 MiB.

**Test.** `CloudEventsTest.wrappedDataThatCannotFitIsRefusedWithoutBeingCopied`.
