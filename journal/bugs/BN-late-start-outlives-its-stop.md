# A late start outlives a stop that came before the patch (open in PostgreSQL)

**Found by** a tester of the fix for [a late start](B60-late-start-after-patch.md), a model. That fix's author had foreseen it.

**How it showed.** A stop was accepted, `patch` added the level, and the earlier start then came late. Each later span of 8 s billed 64 vCPU-seconds, where 0.5.0 bills 0. `status` named the key, and `export` said nothing.

**Cause.** The build before the patch records no stop, and a late start now holds.

**Fix.** The ledger tells a read whether an earlier build made rows in the windows before the patch. If so, a late start there is in doubt until its key's next event, and checkpoints keep that.
`usage` and `export` refuse a span in which it bills, and name the key and `restate`, which gives the exact number. See [the options](../levels-and-doubts.md#a-start-from-before-the-patch).

**Cost.** In a busy cluster every such late start needs a restatement, also one that had no stop. A new optional field in the ledger's answer, only for patches at cluster version 2.

**Still open.** Only a fold finds the doubt, so `/v1/invoice-standing` lacks it, and the PostgreSQL sink copies the level unmarked. If the old build made no row for any tenant in those windows, the key is only named.

**Test.** `UnsureLevelsTest.aLateStartWhoseStopTheOldBuildMayHaveTakenIsRefusedUntilRestated`, and `LevelFoldTest` for checkpoints.
