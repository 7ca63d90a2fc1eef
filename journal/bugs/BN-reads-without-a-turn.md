# Some reads took no turn

**Found by** a reader of the code, a model.

**How it showed.** Any number of reads of the trail, the ledger's summary, a backup's pages or an audit could hold their data on the heap at once. 300 audits of one window ended a node with 192 MiB.

**Cause.** Each route had to ask for a turn by itself.

**Fix.** `ReadTurns` gives every read a turn in the table of routes, unless it is named there as taking its own or needing none.

**Cost.** A token's third audit on one node waits, and gets 429 after 15 s. Turns are still counts, so [the limits add up](N-heap-limits-add-up.md) as before.

**Test.** `ReadTurnsTest`, and `EveryRouteTest` on nodes with 192 MiB.
