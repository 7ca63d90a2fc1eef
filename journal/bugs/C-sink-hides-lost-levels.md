# After a restore, the sink hid a lost cluster's usage in windows with no event

**Found by** a reviewer of 0.6.0, a model.

**How it showed.** A level of 4 ran through two windows of 10 s, and only the first had an event. The sink copied both, and the cluster was restored from an earlier backup. `known_totals` then gave 40 of the 80 level-seconds, and `superseded_*` had nothing.

**Cause.** It looked like a deletion, and was reported as one. But the rows were still in `levels`. The view left out every window that is listed as `incomplete` or `expired` and has no sealed row in `windows`, and a window with no event never has one. A backfill into such a window was hidden in the same way.
[The earlier fix](B20-sink-deletes-lost-levels.md) was tested only with a window that had an event.

**Fix.** Format 9 replaces the view. It never hides a level, nor an adjustment in an incomplete window that is older than the restore. The sink notes that time in `missed.seen_at`. `adjusted_totals` and `period_totals` refuse the same windows as before.

**A wrong guess.** I first hid nothing in incomplete windows. An older test then showed the new cluster's backfills there as if they were a window's whole usage.

**Not chosen.** Giving such windows a row in `windows` at the takeover. That needs no new format, but does nothing for a schema that has been taken over already, and a later takeover would wait for ever for those windows to come back.

**Cost.** A sink of 0.6 refuses the upgraded schema.

**Test.** `SinkAfterLossTest.theLostClustersLevelsAndBackfillsStayKnownInWindowsWithNoEvent`, and for the upgrade `PostgresSinkTest.anUpgradeShowsTheLevelsThatRelease06HidInMissedSpans`.
