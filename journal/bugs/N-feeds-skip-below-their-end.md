# A feed skipped in silence after another cluster's position

**Found by** a developer, a model, as what [the first fix](N-feed-skips-for-foreign-position.md) left.

**How it showed.** A reader kept its position while a cluster was founded again. Once the new feed had passed that number, the reader went on from there, and missed all before it.

**Cause.** Every cluster with no past counted from 0.

**Fix.** Such a cluster takes one of 131,072 ranges of 2^32 positions, by the second of its first tick, and refuses a position below its range as well as one past its end. Only a charter of format 4 does so,
since replay must not renumber the feeds of older clusters.

**Not chosen.** Counting from the founding time, as a restored cluster does. The history of a cluster that was founded under fast clocks could then not be restored, since its positions would lie above the new cluster's.
A parameter with the cluster's id, which protects only the readers that send it.

**Cost.** Positions have up to 15 digits, which spreadsheets still keep.

**Left.** Two foundings share a range if they lie a multiple of 131,072 s apart. A restored cluster takes any position below its own, since it cannot know how far the old feed went.

**Test.** `OperationsCases.aPositionThatThisClusterNeverGaveOutIsRefused`.
