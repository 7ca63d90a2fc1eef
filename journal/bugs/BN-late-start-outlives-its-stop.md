# A late start outlives a stop that came before the patch (open)

**Found by** a tester of the fix for [a late start](B60-late-start-after-patch.md), a model. That fix's author had foreseen it.

**How it showed.** A stop was accepted, `patch` added the level, and the earlier start then came late. Each later span of 8 s billed 64 vCPU-seconds, where 0.5.0 bills 0. `status` named the key, and `export` said nothing.

**Cause.** The build before the patch records no stop, and a late start now holds.

**Fix.** None yet. See [the options](../levels-and-doubts.md#a-start-from-before-the-patch).

**Test.** `UnsureLevelsTest.aLateStartBillsNothingAfterAStopThatCameBeforeThePatch`, which is expected to fail.

**Tried, and taken back.** Commit 8300feda made `usage` and `export` refuse until a restatement, wherever the old build had made any row before the patch. In a busy cluster that is every late start, with a stop or not.
`chaos` adds its level by a patch under late traffic, and its reads then got 410 for good. Its checker also reported wrong levels. In the one case that was traced, the product's was right: the checker had no read of a window, and so no owner's scale. The next try should compute the new level's rows from the log.
