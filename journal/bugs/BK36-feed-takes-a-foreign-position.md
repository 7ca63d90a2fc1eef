# A feed took some positions of other clusters

**Found by** the author of [the earlier fix](N-feeds-skip-below-their-end.md), a model.

**How it showed.** A reader with another cluster's position got no 409 if this cluster was restored and the position was lower, or if the two foundings lay a multiple of 131,072 s apart. The lists of events, late events and refused events took any cluster's `next`, and the reads behind `export` any cluster's `through`.

**Cause.** `Restoration.isForeign` did not know the ranges of the ancestors, and there are only 131,072 ranges.

**First fix.** `FeedPositions` works out each ancestor's range of 2^32 positions from its founding or its restore, and all others are refused. That left one pair of foundings in 131,072, a stranger that was restored up to 68 minutes after an ancestor, and clusters that count from 0.

**Second fix.** Each page has a `cursor`: the position and 64 bits of a hash of the cluster's id and its first tick. `FeedCursors` takes the cluster's own mark and its ancestors', and asks the ledger for them only at first and before it refuses. The Java client, `changes` and the manual use the cursor. A list's `next` was opaque already, so it gained a mark for every reader. `through` gets the check of a position.

**A wrong guess.** At first every cursor had the mark of the cluster that answered. A restored cluster then gave other pages than the old one for the same history, which `KeepingDataTest` caught. A position now keeps the mark of the cluster that made it.

| Option | Why not |
| --- | --- |
| Choosing the range by a hash | It would have made the old test pass, and left the odds as they were. |
| Counting from the founding's second, 2^18 positions apart | Exact for a cluster that is founded again. But two clusters that are founded a minute apart would overlap after 16 million adjustments, where today they never do. |
| Refusing a bare position, or making `next` a string | Every reader that follows the manual of 0.6 would stop. |
| A second parameter for the cluster | A reader can forget it, and nothing would show that. |

**Still open.** A reader that goes on storing the bare number has only the first fix. Fifty-three bits have no room for both a count and a name. The sink stores numbers, but compares the cluster's id and founding itself.

**Cost.** One more small call of the ledger for each bulk read of an export. Marks begin at cluster version 3, since a node of 0.6 would refuse one.

**Test.** `RestoreTest.aRestoredClusterRefusesAStrangersPosition`, `everyAncestorsPositionsStayGoodAlsoThoseFromAfterItsBackup` and `aClusterRefusesAnEarlierFoundingsCursorWheneverThatWas`, and `ForeignCursorTest`.
