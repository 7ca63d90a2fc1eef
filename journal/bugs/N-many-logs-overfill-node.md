# Many logs run a node out of memory

**Open.** No fix has been tried.

**Found by** the second tester of the core, a model.

**How it showed.** With 200 logs and heaps of 512 MiB, one node's death ran a second out of memory, under one sender that waited for each reply.

**Cause.** From reading: each leader keeps its buffers at the size of its largest batch, outside the memory budget.

**A way to fix it.** Let go of them when a log is idle, or share them among a loop's logs.

**Test.** `system-tests/known-issues/many_logs_overfill_node.py`, which is expected to fail.
