# After a restore, `status` still suggested a span that the hand-over refused

**Found by** seeds 5191, 5280, 5347 and 7948 of the simulator, and about one in 1,500 after them. No number was wrong, and the refusal named a span that works.

**Cause.** [An earlier cluster's owner](levels-of-a-retired-owner.md) has a span that ends at the backup, inside a large window. A hand-over may not cut a window that another head holds.
That head was a restatement in the new cluster, or in seed 5191 a retired owner of it, whose span begins with its first large window.

**Fix.** Where a restatement holds the cut window, the span takes all of the large one until it is handed over. A retired owner no longer counts where another head has taken all its part of the span.

**Not chosen.** Always ending with the large window is simpler, but after every such move the rest of that hour's backfills would wait. Now they do so only if it has been restated.

**Tests.** The last two of `AbsentOwnersTest`.
