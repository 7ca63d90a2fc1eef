# A large backfill stopped the stock job, or rolled back a good candidate

**Found by** the testers of ramps and of an event's path, both models.

**How it showed.** With 20 meters for a type, 5,000 backfilled events in one request left v1 stuck for good: "it makes over 16 MiB of rows from one batch of events". During a guarded plan, the guard took that for the candidate's fault.

**Cause.** A step could shrink to one log entry and no further, and an entry's size says little about its rows.

**Fix.** A step may take a range of one entry's events. `Backfiller` halves the number of events when their rows pass 1 MiB or the job fails, and doubles it when they are few. The ledger's
`BackfillCursor` counts the recorded events of a begun entry, so each part is taken once, from any leader. Restating replays exactly the events up to that cursor.
Only one event that alone makes over 16 MiB is reported as stuck. A stuck entry of release 0.3 is still in its log, and is divided after the upgrade.

Staging all the parts until the last would have kept an entry whole. The ledger would then store gigabytes inside one `apply`.

**Cost.** A large backfill takes more steps, and may give a row several adjustments. A slice and a stored cursor have more fields, and the old forms are still read.

**Test.** `BackfillerTest.anEntryWithTooManyRowsIsRecordedInPartsAndEachEventOnce` and `aReplayCountsJustTheEventsOfAnEntryThatAreRecorded`. Half of the simulator's leaders divide nearly every entry.
