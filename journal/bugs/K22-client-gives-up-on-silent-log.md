# By default, the Java client gave up a silent log's events

**Found by** the review of the documents' history, by a model.

**How it showed.** With its memory full and one log silent for 5 s, the client ended that log's events as `UNKNOWN`. The guarantees say that it blocks, so a program that looks at no result lost usage.

**Cause.** Release 0.3 made shedding the default, so that one log would not hold up the others.

**Fix.** `send` blocks by default again. `waitForStalledLogs(false)` still sheds.

**Cost.** While one log has no leader, a client whose memory is full sends to none.

**Test.** `ClientTest.byDefaultAStalledLogMakesTheSenderWaitAndCostsNoEvent`. The test of shedding now asks for it.
