# A size that the sink took up again was trusted, though a restatement had passed over it

**Found by** a tester of connectors, a model.

**How it showed.** `period_totals` gave 5,005 for 10.

**Cause.** A restatement was noted only when its adjustments were new, and only for the sizes of that moment.

**Fix.** Each size counts the restatements that it has had.

**Cost.** None.

**Test.** `SinkCorrectionsTest.aSizeThatWasLeftOutDuringARestatementIsMissedOnceItIsBack`.
