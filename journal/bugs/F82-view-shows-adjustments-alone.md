# The view gave an expired window's adjustments as its totals

Found by the tester who followed up the leads on connectors and clients, a model.

**How it showed.** A new schema showed a sum of -90 for a window that had been restated and had then expired.

**Cause.** Adjustments are kept for ever and windows are not. A missing window looked like an empty one.

**Fix.** `Coverage` notes for each size how far the sink had all sealed windows. If the cluster's expiry passes that mark, or what
the sink had pruned, the span goes into `missed`. The view leaves those windows out unless it has them sealed. Their adjustments
stay in the table.

**Other ways.** A join on `windows` would hide backfills into empty windows. Hiding all that has expired would take confirmed rows
out of old invoices.

**Cost.** One more call in each pass, and format 3. Rows that 0.3.0 copied wrongly stay, since they cannot be told from backfills
into empty windows: copy to a new schema.

**Test.** `PostgresSinkTest.whatARestoredClusterLacksIsSetAsideAndAnExpiredWindowIsNeverItsAdjustmentsAlone`.
