# The sink called sound windows of a dropped size lacking

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** B was restored from A, and C from B. `--window` dropped a size, and C was founded and restored again. The sink warned that C lacked B's windows of that size, and kept them in `superseded_*` even once they were back. The view was right.

**Cause.** Since [an earlier fix](N-sink-skips-a-cluster.md), a takeover sets doubtful windows aside and copies them again to compare them. That copy skipped what `--window` leaves out.

**Fix.** It skips nothing. The view still hides a dropped size, and the pass that follows prunes windows that are too old.

**Test.** `SinkTakeoverTest.soundWindowsThatAreNoLongerWantedDoNotStayAside`.
