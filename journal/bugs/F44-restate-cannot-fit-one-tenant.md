# `restate` stopped half way at one tenant with many rows

**Found by** the tester of ramps, a model.

**How it showed.** One tenant had 600,000 members of a distinct meter. Every run failed at its bucket, on any heap, and the tenants of later buckets were never put right.

**Cause.** A piece could shrink to one bucket and no further.

**Fix.** A bucket's rows are halved by hash (`RowShare`) until they fit, in the replay, the sealed rows and the adjustments alike. Each part is right by itself. A distinct meter's adjustment lists all its
members, so the parts only note which of those meters differ, and those are then done whole.

**A distinct meter that alone does not fit a piece** was left out at first. It is now recorded in parts with no `state`, and each has the new number of members as its `value`.
Calling the later parts backfills was weighed, since those merge. But a backfill lists only the members that it adds, and one that stays would be lost to a reader who had replaced the row by the first part.

**Cost.** Each part replays the span's log again.

**Test.** `RestateTest.oneTenantsRowsAreRestatedInPartsAndSoIsALargeDistinctMeter`.
