# A caught job's windows stayed fit for an invoice under another build's id

**Found by** a tester of 0.5.0, a model.

**How it showed.** `rollback --recompute` or `patch --set` had given the job a new id. Once it was caught, `export` still gave 5 for 1,005.

**Cause.** A doubt went by the id of the one build that was caught.

**Fix.** It also covers every build with the same jar and settings, and that version's earlier builds with the same jar. Control remembers replaced builds from cluster version 2 on. See [the options](../levels-and-doubts.md#how-far-a-doubt-reaches).

**Cost.** About 200 bytes of control's state for each patch of a jar. A setting that turns a fault on also marks the version's windows from before it.

**Test.** `LateUseTest.aDoubtCoversTheSameJobUnderOtherIdsButNoOtherJarAndNoOtherVersionsSettings`.
