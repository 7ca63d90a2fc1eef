# A sink that skipped a cluster kept a window that the newest lacked

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** A had 5 and 70. B was restored with `--nothing-lost` from a backup with only the 5, and C from B's backup. A sink that went from A to C had 75 in `adjusted_totals`, with no warning.

**Cause.** A takeover kept every window that any earlier cluster had sealed. B had sealed that one empty.

**Fix.** The table `feed` notes how many eras the new cluster shares with the schema's last one. Windows of later eras are set aside, copied again, and forgotten if they came back unchanged. Incomplete and expired windows stay, since the cluster has nothing to compare them with.

**Other ways.** Comparing versions with the feed of changes would miss a window that B sealed with other events and the same version.

**Cost.** The tables go to format 6. After a second founding that does not descend from the first, only the oldest era counts as shared, so the windows of the others leave the view until they are copied again.

**Test.** `SinkTakeoverTest`.
