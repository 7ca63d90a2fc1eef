# An outage by full disks counts toward `--remember` (open)

**Found by** a tester of the core, a model.

**How it showed.** Disks were low for longer than `--remember`. A request with 50 events that had counted and one new one, stamped anew at each attempt, got 429 throughout. Then all were accepted: 101 for 51.

**Cause.** Ticks go on, so identities expire. A run with any new event was refused whole.

**Fix.** In part. A leader that lacks memory or disk now answers `duplicate` for the resends of such a run, and `unknown` for the rest. That did not end the reported case:
by reading, once the followers' disks are into their reserve, no run is judged at all. Judging there would write to that reserve. Counting no served second without room would stop
the forgetting by which a full log gets room again, so it needs a design.

**Cost.** Such a mixed request gets 503 in place of 429.

**Test.** `AdmissionTest.withNoRoomAResendIsStillADuplicateAndARunWithANewEventAddsNothing`; and `RenewalTest.timeWithoutRoomDoesNotCountTowardRemember`, which is expected to fail.
