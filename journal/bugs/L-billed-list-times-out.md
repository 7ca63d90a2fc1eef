# A late list that had been billed could not be read

**How it showed.** After 5 million small late events were billed, `late` and `late bill` timed out. With 2.3 million they took 25 s and 21 s, of 30 allowed.

**Cause.** Billed events stay in the list's files, and one call read on past them until it had an unbilled one.

**Fix.** With `allow_empty=true` a call reads one page from each log, and the commands follow `next`. Billing always does so.
It is not the listing's default, since a script may take an empty page for an empty list.

**Left.** The whole walk takes as long as before, and a call without `allow_empty` still makes all of it.

**Test.** `RefusalsTest.aReaderThatAllowsEmptyPagesWalksOverBilledEventsInSeveralCalls`.
