# Open: a feed takes some positions of other clusters

**Found by** the author of [the earlier fix](N-feeds-skip-below-their-end.md), a model.

**How it showed.** A reader with another cluster's position gets no 409 if this cluster is restored and the position is lower, or if the two foundings lie a multiple of 131,072 s apart.

**Cause.** `Restoration.isForeign` does not know the ranges of the ancestors, and there are only 131,072 ranges.

**Fix.** None yet, and none was tried. The leads are to keep the ancestors' ranges, and to take a cluster's id with the position.

**Cost.** None.

**Test.** `RestoreTest.aRestoredClusterRefusesAStrangersPosition`, which is expected to fail. So is `aClusterRefusesAnEarlierFoundingsPositionWheneverThatWas`.
