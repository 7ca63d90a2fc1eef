# Partly open: a feed takes some positions of other clusters

**Found by** the author of [the earlier fix](N-feeds-skip-below-their-end.md), a model.

**How it showed.** A reader with another cluster's position got no 409 if this cluster was restored and the position was lower, or if the two foundings lay a multiple of 131,072 s apart.

**Cause.** `Restoration.isForeign` did not know the ranges of the ancestors, and there are only 131,072 ranges.

**Fix.** `FeedPositions` works out each ancestor's range of 2^32 positions from its founding or its restore, and all others are refused.

**Still open.** One pair of foundings in 131,072 shares a range. So do a stranger that was restored up to 68 minutes after an ancestor, and clusters that count from 0. Fifteen digits have no room for more ranges, and counting from the founding time would bar the restore of a cluster that began under fast clocks. Only an id beside the position would end it, for the readers that send one.

**Cost.** None.

**Test.** `RestoreTest.aRestoredClusterRefusesAStrangersPosition` and `everyAncestorsPositionsStayGoodAlsoThoseFromAfterItsBackup`. `aClusterRefusesAnEarlierFoundingsPositionWheneverThatWas` is expected to fail.
