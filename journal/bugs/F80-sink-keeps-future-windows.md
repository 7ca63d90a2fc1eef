# After a restore, the sink kept the old cluster's future windows

Found by the tester who followed up the leads on connectors and clients, a model.

**How it showed.** The old cluster's clocks ran ahead. The new one later sealed the same windows with real events, and the sink
passed over them.

**Cause.** Versions start at 1 again, and the sink copies only a higher version.

**Fix.** When a restored cluster takes a schema, `Takeover` moves every window that this cluster will seal itself to
`superseded_windows` and `superseded_totals`. Windows that are incomplete in the new cluster stay, as the database has the only
totals for them. A flag in `feed` makes an interrupted takeover go on.

**Other ways.** Deleting the rows would lose what may be the only copy.

**Cost.** Format 3 of the tables. A schema that 0.3.0 has already handed to a restored cluster is not mended: copy to a new one.

**Test.** `PostgresSinkTest.whatARestoredClusterLacksIsSetAsideAndAnExpiredWindowIsNeverItsAdjustmentsAlone`.
