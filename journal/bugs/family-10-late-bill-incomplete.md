# `late bill` exited 0 without having seen the whole list

**Found by** the reviewer of the finds' families, a model, by reading.

**How it showed.** It did not show on a cluster. A node that was silent for 3 s counted as empty, and the command only printed a note.

**Cause.** It asked again only for unknown verdicts.

**Fix.** It also asks again while a node is missing, and then exits 3, having billed what it saw. Allowing one missing node was considered: but a node that
was cut off when it refused an event has the only copy.

**Cost.** With a node that is down for good, it exits 3 until that node is removed.

**Test.** `LateBillCommandTest`.
