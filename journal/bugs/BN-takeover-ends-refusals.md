# After a restore, `period_totals` gave a short total that it had refused before

**Found by** a model that tested the sink's fixes, from a lead of their author.

**How it showed.** A window sealed after the last backup, and the cluster was lost while a backfill into it was unfinished, or not copied yet. After the takeover the invoice was 1 for 1,001.

**Cause.** The lost cluster's sealed copy of an incomplete window stays, but `sizes.awaited` and `whole_before`, which refused it, were replaced by the new cluster's.

**Fix.** A takeover keeps what was whole in `whole_spans`. `Coverage.noteIncomplete` then lists, once, the copies that were awaited or not whole as `was_uncorrected`.

**Cost.** A window of the sink's last, unfinished pass is listed even if it lacks nothing. A schema that only release 0.5 has written has no such record, and stays trusted.

**Test.** `SinkCorrectionsTest.aBackfillThatALostClusterStillOwedKeepsItsWindowRefused`.
