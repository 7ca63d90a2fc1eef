# PostgreSQL kept minutes that a restatement had passed over

**Found by** a tester of release 0.5, a model.

**How it showed.** An hour was restated from 1,000 to 1 after its minutes had expired. The view still had 1,000 in the minutes, and `missed` had no row. An invoice for a zone such as Asia/Kolkata reads minutes at its edges.

**Cause.** Since [H10](H10-restate-needs-expired-minutes.md), `restate` leaves expired windows out. The sink keeps windows for longer than the cluster.

**Fix.** When the sink stores a restated adjustment, it lists the expired windows of other sizes that overlap it as `unrestated`, in the same transaction. Their totals stay in the view.

**Not chosen.** A lost correction in the ledger. No restatement could ever take it off the list, and `export` would refuse the hour for good, though that is right.

**Cost.** The sink does not know whether the minutes had expired at the time. One that is stopped from before a restatement until after their expiry lists them needlessly.

**Test.** `PostgresExpiryTest`.
