# As a Java client learned of a split, a later event beat an earlier one with its identity

**Found by** the tester of the client's fixes, a model.

**How it showed.** A client was idle through a split. It then sent 50,000 ids, each with the value 1 and a few milliseconds later with 1000.
The count was right, but 24 to 45 of the later events won.

**Cause.** Each log's queue has its own `Repeats` ([F34](F34-later-event-wins.md)). Once the router knew of the split, new events went straight to the new log's queue,
while earlier ones still waited in the old queue to be turned away.

**Fix.** When a client's number of logs changes, every chunk that it holds takes its turn, and its identities are noted in the queues that will get them.
A repeat then waits as it does within one log. A queue that runs empty keeps those identities until they are answered.
A call that was being sorted during the change is sorted again.

Holding a new queue back until the old one is empty was the other way. A silent old log would then have stopped events that repeat nothing.

**Cost.** One more copy and hash of the events that a client holds, at each change of the number of logs. One comparison for each call.

**Test.** `OrderThroughSplitTest`, `RepeatsTest`. No test forces the change to fall inside a call.
