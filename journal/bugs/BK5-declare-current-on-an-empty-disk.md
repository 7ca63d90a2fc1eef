# `declare-current` on an empty disk lost events in silence

**Found by** a model that read the project's records.

**How it showed.** A node with a new disk was declared current. If the other disk that held an entry was gone too, its window sealed without it.

**Cause.** The command only opened the gate.

**Fix.** A rebuilt or damaged replica knows that it lacks entries, by its commit mark. Declaring one of an input log [marks the windows](BK6-given-up-entries-sealed-as-whole.md).

**Still open** for an old copy of a disk, on which nothing shows that it is old, while the only other witness is gone. The command asks the operator to rule that out.

**Cost.** The windows are incomplete even if the disk that is left had everything, since nobody can tell.

**Test.** `GivenUpEntriesTest.afterTwoDisksWereLost`.
