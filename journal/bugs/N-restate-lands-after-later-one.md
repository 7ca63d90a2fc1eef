# A `restate` undid a later one

**Found by** a tester of the core, a model.

**How it showed.** `restate --with wrong` waited in a frozen node, and was given up. `restate --with right` through another node was confirmed. The node thawed, and sealed usage went from 2 to 1,000.

**Cause.** [K6's fix](K6-step-lands-after-rollback.md) orders only control's commands. Of two restatements, the last to reach the ledger won.

**Fix.** Each is dated by a log time from no later than its sending: the one in the status that the command line has just read, or the node's own from before any pause. The ledger keeps the last 256 that began, and lets no run with another build begin, and no span be abandoned, if one that overlaps it began after that date. A first try compared the two dates. A tester of the fix, a model, sent the later one through a node whose time was old, and had it undone. Another had a delayed run follow an abandon, so those are kept too.

**What is left.** One that was sent within the second in which another began can still follow it. A count of runs would be exact, but a node has no copy of one with which to date a plain HTTP request.

**Test.** `AdjustmentBookTest.aRunOrAnAbandonThatWasSentEarlierDoesNotUndoALaterRun` and `aRunThatWasSentEarlierDoesNotFollowAnAbandon`.
