# Open: a full late list drops unbilled events

**Found by** a reviewer of the known limits, a model.

**How it showed.** Past 512 MiB, a node drops the oldest events that senders were told it keeps. `dropped` counts them, and `late bill` exits 3.

**Cause.** `ReplicaLists.fit` makes room by age alone.

**Fix.** None yet, and none was tried. The leads are to spill to the archive, or to answer `unknown` to the tenant that fills the list.

**Cost.** None.

**Test.** `ReplicaListsTest.aFullListKeepsEveryUnbilledEventThatItTook`, which is expected to fail. A fix must also replace that class's tests of the count of dropped events.
