# After the drain that `status` advised, it still said "stuck"

Found by a tester, a model.

**How it showed.** A node had too few descriptors to start a worker, and `status` advised a drain. After the drain windows sealed again. But `status` still had its `STUCK` line, and
`switchyard_worker_stuck_partitions` kept a critical alert firing.

**Cause.** [A failed start](N-short-descriptors-stall-windows.md) was reported as stuck. A stuck event belongs to a log, and goes when the lead moves. A failed start belongs to the node, which goes on trying.

**Fix.** `StatusReport` lists a node as stuck only while it leads a log. The metric is made from that list. The warning "v1 does not run on NODE" stays, with the cause.

**A wrong way.** Leaving out all that such a node reports would hide a late addition. That stops the build on every node, and `patch` learns from `status` that it must recompute.

**Test.** `StuckStatusTest`.
