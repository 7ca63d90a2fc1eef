# The Java client took far more memory than it counted

Found by the tester of clients, a model.

**How it showed.** In an outage, single events after one large batch took 65 KB each, and the program died.

**Cause.** A new chunk is sized by the recent large ones, and only the bytes in use are counted.

**Fix.** A waiting chunk gives back its unused room when the next is opened.

**Cost.** One copy of a chunk that is less than half full and cannot leave.

**Test.** `BacklogTest.singleEventsInAnOutageTakeLittleMemoryEvenAfterALargeBatch`.
