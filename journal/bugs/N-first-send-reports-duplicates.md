# A first `send --backfill` of unique ids reported duplicates

**Found by** a tester, a model, once in four tries: 4,218 duplicates, with right totals.

**Reproduced** with 400,000 unique ids on a cluster that had just been founded, with no fault. Release 0.4 reported 3,871 duplicates, and a build that counts retries 3,192, all of them on a retry. Every event was billed once.
In that run control handed a log to another leader while it was sending. Two more runs had no duplicates.

**Cause.** When a log has a new leader, the client waits 100 ms for the old one's answers, and then sends those events again. The answer to a backfill waits up to 2 s for its adjustments, so it can come later than that.
The first attempt had counted, and the retry was rightly a `duplicate`. The client marks such a result `wasInDoubt`, but `send` dropped the mark.

**Wrong guess.** That it takes a fault. A run that froze a node for 3 s showed none.

**Fix.** No count was wrong, so only the report changed: it says how many of the duplicates came on a retry (`retried` in JSON). They are not reported as accepted, since the client cannot know whose attempt counted.

**Test.** `ShipmentTest`.
