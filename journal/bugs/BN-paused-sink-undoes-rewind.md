# A paused sink made the schema skip windows

**Found by** a tester of the connectors, a model.

**How it showed.** `--window` was narrowed and set back during the pause. `period_totals` then gave 0 for 1,000.

**Cause.** The sink knew the choice only by its text, and stored its old position over the rewound one.

**Fix.** A position advances only from where its page began, or later.

**Cost.** None.

**Test.** `PeriodTotalsTest.aSinkThatWasPausedDoesNotUndoTheRewindOfAnother`.
