# The record of a job's late addition goes with one node's disk

**Open.** No fix has been tried.

**Found by** the authors, who wrote it down as a limit; the tester of known bugs, a model, showed it on a cluster.

**How it showed.** A job added 14 s after `process` had returned, and its window sealed without that. Once that node's disk was replaced, `status` showed nothing.

**Cause.** `LateUses` keeps the record in one file on one node, without the event's time.

**A way to fix it.** Put it in control's state, with the windows that it may have spoiled, until a patch and a restatement clear it.

**Test.** `system-tests/known-issues/late_addition_is_forgotten.py`, which is expected to fail.
