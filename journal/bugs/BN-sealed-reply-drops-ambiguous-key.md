# A sealed reply's `ambiguous_keys` changed

**Found by** a tester of the fixes to levels, a model. No release had it.

**How it showed.** A sealed `usage` named a key. After an `export`, the same read did not.

**Cause.** The key's events lay before the span, and a checkpoint keeps only what runs.

**Fix.** A reply names a key only for events from the start of its first largest window on, which every read folds. Earlier ones that a read comes by still go to `status` and the log.

**Cost.** A later span's reply never names the key.

**Test.** `UnsureLevelsTest.aSealedReplyNamesNoKeyThatACheckpointWouldHide`.
