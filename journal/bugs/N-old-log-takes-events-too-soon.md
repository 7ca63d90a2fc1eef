# A log that went on from an old copy could lose what it took while it caught up

**Found by** a model, which tested backfills after `declare-current`. Until then they had only been argued about.

**How it showed.** On a cluster it did not: a log lost all three copies while 24 senders backfilled, and all 338 confirmed events were billed once. That log was seconds behind.
One that is hours behind gets its ticks 4,096 at a time, and a unit test showed it taking events between those entries.

**Cause.** The ledger knows a repeat by its log time, and was already past the time at which those events were accepted.

**Fix.** A leader whose last entry of ticks left some out answers as if overloaded, until it has appended the rest.

**Cost.** After an outage of over 68 minutes, a log takes events a few entries later.

**Test.** `AdmissionTest.aLogThatIsHoursBehindTakesNoEventUntilItHasEveryTick`.
