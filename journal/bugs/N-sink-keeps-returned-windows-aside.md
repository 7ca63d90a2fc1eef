# The sink warned of windows that had come back

**Found by** a tester of clients and connectors, a model, as a part of [an earlier bug](N-sink-after-second-restore.md).

**How it showed.** An old backup was restored with `--nothing-lost`, and the sink set a later window aside. After the right backup was restored, the window was in the view and in `superseded_*`, and the sink said that the cluster lacked it.

**Cause.** A takeover took only adjustments out of `superseded_*`.

**Fix.** Before it warns, a takeover copies the restored windows that are set aside, and deletes each old copy whose rows are all back.

**Other ways.** Deleting every copy of a window that the backup has sealed could destroy the only one: a backup of the mistaken cluster has that window too, but empty.

**Cost.** One more pass over the list of changes, at a takeover that finds such windows. The tables go to format 4, since a database that publishes them refused the deletion.

**Test.** `PostgresSinkTest.aWindowThatReturnsAtASecondRestoreIsNoLongerSetAside`.
