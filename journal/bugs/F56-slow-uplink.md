# On a slow uplink, the Java client and `send` never recovered from a backlog

Found by the tester of clients, a model.

**How it showed.** After one burst, a link of 2 Mbit/s stayed full of resends, and most events ended as `UNKNOWN`. `send` never
got through a large file.

**Cause.** A call timed out after 10 s in the connection's own queue, still crossed the link, and was sent again behind itself.
The window never shrank, and `send` started the patience of 64 MB at once.

**Fix.** A client's call may take as long as `giveUpAfter`: a dead node shows by 5 s of silence, and a new leader recalls what the
old one holds. Each verdict that takes over 4 s halves the window. `Pace` lets `send` keep in flight only what is answered within
an eighth of its patience.

**Cost.** `send` starts with 8 chunks in flight, and doubles that each round trip up to the old 256.

**Test.** `BacklogTest` and `PaceTest`.
