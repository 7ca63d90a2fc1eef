# A later patch barred the held events of a planned move

**Found by** a tester of the operator's tools, a model.

**How it showed.** The old cluster got a plain `patch` after its last large window had sealed. The new one refused to backfill the events that senders had held in the rest of that window. No total was wrong.

**Cause.** The fix for N-planned-move-cannot-bill-its-pause took any epoch after a large window's start as a sign that it may hold events which no small window shows.

**Fix.** Only an epoch that begins inside the window counts, or a later recompute that replaced rows before the window had sealed.

**Test.** `RestoreTest`: `aPatchAfterALargeWindowAddsNoEventsToIt` and `aRecomputeAfterALargeWindowMayAddEventsToItUnlessItHadSealed`.
