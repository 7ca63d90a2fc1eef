# Late events became unbillable

**How it showed.** Six events came too late, and `late` listed them with "had counted: no". `late bill` ran after `--remember` had passed, and billed none:
they "may have counted". The list still said "no". One event stopped a machine, so the invoice had 120 vCPU-seconds for 8, and `export` exited 0.
The invoice guide's usage from two days ago failed in the same way on any cluster older than a day, even with an archive that had every event.

**Cause.** A backfill was judged by its time alone: once a log had forgotten any identity that old, it refused. The list knew that the event had never counted
when it was refused, but not whether a resend had counted since. Nothing asked the archive.

**Fix.** See [late events stay billable](../late-events-stay-billable.md).

**Tests.** `OldLateEventsTest` in the simulator and in the system tests, `ListedStayBillable` in every seed, and `ReplicaListsTest`.
