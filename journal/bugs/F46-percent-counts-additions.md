# A step's percentage counted additions, not events

**Found by** the tester of ramps, a model.

**How it showed.** With a type that feeds 20 meters, a 5% step took half of the events.

**Cause.** The ledger weighed buckets by their rows' counts. Events that a job dropped weighed nothing.

**Fix.** A worker counts the events that it gives to a job, by window and bucket, and an owner's commit carries the counts. The ledger takes those of the
smallest window's owner. The stock job with no settings counts nothing, since its rows' counts are its events, and entries of earlier releases are read the same way.
A window in which no job added anything still weighs nothing.

**Rejected.** Counting where events are admitted. That would cost the busiest thread, and a new leader would start from nothing.

**Cost.** For any other job, one look-up and one increment for each event, and up to about 5 bytes for each busy bucket in a commit. A ledger entry with counts has format 4, and the
ledger's snapshot holds the counts of open windows. On a busy machine, a worker with a job that only adds each event took about 44 ns an event before and 48 after, with
1,000 tenants. With 100,000 it was 51 and 77 over their first million events, and 55 and 58 over five million. These are medians of three runs, which varied by up to half.

**Test.** `TrafficTest` in the simulator.
