# Many reads of a list ended a node

**Found by** a tester of release 0.5, a model.

**How it showed.** 600 readers asked one node for 10,000 late events each, and it ran out of heap. The refused list and the adjustments did the same.

**Cause.** These routes fetched and spelled a page before anything counted its memory.

**Fix.** `PageTurns` lets a node make three pages of a list at a time, and two for one token. The lists of refusals, the adjustments, comparisons and pages of over 100 changes take one. A reader with a `wait` waits for one entry without a turn, and then takes one for its page.

**Cost.** A reader that queues for 15 s gets 429. A call with a `wait` asks the ledger once more.

**Left.** Turns are counted in pages, and not as a share of the heap. The routes of backups, `/v1/ledger` and `/v1/trail` were not changed or tried.

**Test.** `ReadTurnsTest`, and `RefusalsTest.aTokensThirdReadOfAListWaitsForItsTurn`.
