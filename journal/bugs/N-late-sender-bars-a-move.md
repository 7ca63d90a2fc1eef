# One late sender barred a planned move without loss

**Found by** the tester of moves, a model.

**How it showed.** A sender's events kept arriving too late, ten a second. `backup --close` was refused three times, each just after `late bill`. The only way on was `--drop-late`, which gave up usage whose sender had dropped it.

**Cause.** The list had to be empty before the closing, but only the closing stops it from growing, and a closed cluster could not bill it.

**Fix.** A closed log takes the events of `late bill`, which come by a call of their own on the peer port. `backup --close` reads the list after the closing, and exits 3 if it has events.
A file still proves what it did: the list is read before the logs vouch, and once it is empty on a closed cluster, nothing is left that could be billed.

**Not chosen.** Billing by itself, since some operators choose not to bill late usage. Carrying the list in the file, which needs a new format and a way into three nodes' stores.

**Cost.** One more router on each node. An operator who forgets `late bill` now hears of it with senders already stopped, within seconds.

**Test.** `PlannedMoveTest.aClosedClusterStillBillsItsLateListSoThatAMoveLosesNoneOfIt`.
