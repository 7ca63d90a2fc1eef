# A late start outlived a stop that came before the patch

**Found by** a tester of the fix for [a late start](B60-late-start-after-patch.md), a model. That fix's author had foreseen it.

**How it showed.** A stop was accepted, `patch` added the level, and the earlier start then came late. Each later span of 8 s billed 64 vCPU-seconds, where 0.5.0 bills 0. `status` named the key, and `export` said nothing.

**Cause.** The build before the patch records no stop, and a late start now holds.

**Fix.** The ledger notices such a start as its row arrives, and gives its bucket an order. Once the large window has sealed, the cluster replays it, and records that key's later changes as adjustments. Invoices wait until then. A backfilled start from before the patch bills nothing, as in 0.5.0: the manual says that a new meter knows nothing of what already runs. See [the options](../levels-and-doubts.md#a-start-from-before-the-patch).

**Cost.** That bucket's sealed small windows wait for their large one. Plain `totals` lack the stop, as they lack a backfilled one. The log is kept from such a patch until its windows have sealed, and one node asks the ledger for orders twice a second from then on.

**Test.** `UnsureLevelsTest.aLateStartHoldsOnlyUntilAChangeThatCameBeforeThePatch`, whose first case billed 60 for 0, and `LateStartsTest` on real nodes.

**Tried, and taken back.** Commit 8300feda made `usage` and `export` refuse until a restatement, wherever the old build had made any row before the patch. In a busy cluster that is every late start, with a stop or not.
`chaos` adds its level by a patch under late traffic, and its reads then got 410 for good. Its checker also reported wrong levels. In the one case that was traced, the product's was right: the checker had no read of a window, and so no owner's scale.

**Also taken back.** At first a backfilled start got the search too. A backfill can come after the log has gone, and then every later invoice waited for an operator: `chaos` failed in about half of its runs. One seed also took 102 s, since an outage before the fence made an order for each of its windows.

**Still open** (`UnsureLevelsTest.soItDoesOnceTheLogIsGone`). A start that is dated in the seconds of the hand-over, and backfilled once the log is gone, can outlive a stop that the old build took. So could it in 0.5.0. Refusing there is what failed above. The lead is to store the missed changes when their windows seal.
