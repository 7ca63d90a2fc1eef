# `late bill` exited 1 after it had billed

**Found by** a tester of release 0.5, a model.

**How it showed.** Its node was killed half way. It printed "cannot connect" and exited 1, with 1,000 events billed.

**Cause.** `HttpCalls.send` threw the last attempt's failure, and the command forgot the pages that it had billed.

**Fix.** A write whose outcome was unknown at any attempt stays so, for every command, unless a node then judges the request itself. After its first page, `late bill` exits 3 for any failure.

**Test.** `HttpCallsTest.aWriteThatOneNodeMayHaveTakenStaysUnknownThoughTheNextIsDown` and `LateBillCommandTest.aRefusalAfterAPageIsBilledDoesNotSayThatNothingChanged`.
