# A swap after half a list would have stopped every replica of the ledger

**Found by** a reviewer of release 0.5.0, a model, by reading. `ApplyFuzzTest` then met it in about one seed in five.

**How it showed.** A `Swap` that came before a list's last `Stage` made apply throw "the data ends early", which it would do at every start. No user's input is known to get there: the one sender waits for each slice to be applied.

**Cause.** `Drafts.publishSome` read slices until one had the end mark, and `swap` did not check that the last had it.

**Fix.** Such a swap drops the draft. Its order stays, so invoices wait. It needs no gate, since a replica of 0.5.0 cannot get past such an entry.

**Cost.** One read of the store for each swap.

**Not done.** A count and a checksum in `Swap` would also catch whole lists that are missing. That takes a new format, and only a sender that did not wait could need it.

**What else the fuzz met.** Two orders that no log can have, which it now leaves out:

- A shard took the root's cursors before the epoch with a hold, and sealed a window twice. `ShardReporter` logs them only once it has applied that epoch.
- Of two rival decisions the void one took effect, and the next decision's epochs did not follow. `Decider` makes that one only from applied state.

**Test.** `DraftsTest.aSwapThatOvertakesTheLastSlicePublishesNothingAndInvoicesGoOnWaiting` and `ApplyFuzzTest`. Both failed before.
