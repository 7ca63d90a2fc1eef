# An export during a `restate` mixed old and restated windows

Found by the tester who followed up the leads on connectors and clients, a model.

**How it showed.** Tenants were billed 144 where the old sum was 18 and the new one 180, after exit 0.

**Cause.** A restatement is recorded in pieces, and nothing said that one was under way.

**Fix.** Before each piece, and at its end, a restatement puts a mark in the ledger's log, and the ledger keeps a list of
`RestatedSpan`s. `export` and `sink postgres --once` read it before and after, and fail if a span that they touch is unfinished or
has changed. A run that failed stays unfinished until it is run again, or given up with `restate --abandon`.

**Other ways.** Reading at one position of the adjustments would still read a half-done run. A mark that expires would let a
failed run into an invoice unseen.

**Cost.** One more entry for each piece. The marks are slices of two new kinds, so old logs replay as before. `usage` still shows
a restatement part by part, and a backup does not hold the list.

**Test.** `RestateTest.aSpanThatIsHalfRestatedIsNotExportedUntilThatIsFinishedAndIsIncompleteIfAbandoned` and
`AdjustmentBookTest.aSpanIsUnfinishedFromItsFirstPieceUntilARunThatCoversItEnds`. A first test raced exports
against a restatement, and never hit the gap.
