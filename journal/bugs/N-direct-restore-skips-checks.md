# `POST /v1/restore` lacked two checks of the command

**Found by** a model, by reading.

**How it showed.** Sent straight to the route, a file that left late events behind was taken with `nothing_lost`. So was a file that 0.3.0 took during a recompute, whose held windows then read as sealed and empty.

**Cause.** Both checks were in the command.

**Fix.** The ledger makes them. It refuses the first at the file's last record, until the rest is sent with `drop_late=true`. It refuses the second at the first record, and names the command, since mending that file takes a pass over all of it.
The command still checks the late list first, so that it sends nothing. Slices of earlier releases are taken as they were.

**Test.** `RestoreTest.theLedgerItselfRefusesNothingLostWhileLateEventsAreLeftBehind` and `theLedgerItselfRefusesAnOldFileThatLacksTheHoldsOfItsRecompute`.
