# Two restatements within one second had no order

**Found by** a model that read release 0.4.

**How it showed.** Two requests for one span carry the same `log_time`. The first is held up, lands last, and leaves its build's totals.

**Cause.** The ledger refuses a request that was sent in an earlier second than another began in. One that began in the second of its sending refused nothing. So did one that began while the ledger's time lagged.

**Fix.** A node waits until the ledger's time is past the request's, and only then begins or abandons. Of two from one second, whichever lands second is refused, and told why.
Refusing ties in the ledger was the other way. It would have refused a script's next command, and changed what old entries did.

**Cost.** Up to a second for each. If log time stands still, the node goes on after 5 s, and the tie is back.

**Test.** `RestateCommandTest.oneThatWasSentInTheSameSecondAndHeldUpDoesNotUndoTheLater`.
