# A sender that did not read its replies ran nodes out of memory

**Found by** the tester of clients, a model.

**How it showed.** Requests of 100,000 refused events, whose replies were left unread, ended a node with a heap of 512 MiB after 12 of them.

**Cause.** A request's room was given back before its reply was written, and replies to a POST were in no budget.

**Fix.** The reply's buffer counts in the room for requests until it is written, so later requests get 429. It cannot be refused itself, since its events have been judged.

**Test.** `HttpPortTest.verdictsThatAreNotReadCountAsRequestsUntilTheyAreWritten`.
