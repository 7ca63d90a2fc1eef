# Billed late events counted as dropped, or stayed listed

**Found by** testers of the new late list, all models.

**How it showed.** Once a node had held 512 MiB of late events in all, `late bill` asked for `--give-up` though everything was billed. And after a split or a pause, backfilled events stayed in `late`.

**Cause.** `dropped` was the count of all refusals before the oldest file. A backfill settled only events whose verdict was `adjusted`, and only in the log that took them.
After a lost reply the verdict is `duplicate`, and after a split the refusal lies in the parent log.

**Fix.** Before a replica drops a file, it looks its refusals up among the settlements. The next file is renamed with the count of the unbilled ones, so snapshots carry it, and a crash can only leave it too high.
A backfill settles duplicates too, also in the logs that its own split from, and `late bill` settles every log that lists the event.

| Option | Why not |
| --- | --- |
| Subtract the count of settlements | Two runs of `late bill` can settle one event twice, which would hide a real loss. |
| Use the listing's index | It hashes the whole list, on followers too. An index of settlements alone hashes nothing. |

**What failed.** The first form read all of an identity's settlements for each record, also for settlements themselves. A test with 10,000 for one event then took two minutes.

**Cost.** While a full list holds any settlement, each replica hashes the events that it drops. That was not timed. After a split, a backfill sends its keys to the earlier logs.

**Tests.** `ReplicaListsTest.eventsThatWereBilledAreNotCountedAsDropped`, `RefusalFilesTest` and `RefusalsTest.aBackfillTakesItsEventsOffTheListAndWritesNothingForOthers`.
