# An outage by full disks counts toward `--remember` (half open)

**Found by** a tester of the core, a model.

**How it showed.** Disks were low for longer than `--remember`. A request with 50 events that had counted and one new one, stamped anew at each attempt, got 429 throughout. Then all were accepted: 101 for 51.

**Cause.** Ticks go on, so identities expire. A run with any new event was refused whole.

**Fix.** A log that lacks memory or disk answers `duplicate` for the resends of such a run, and `unknown` for the rest. If its followers are into their reserve, the answers wait for the next tick's entry, which is written anyway.

**Open** for a sender that holds its resend back until there is room. To count no second without room would never end where identities themselves fill the node, since only forgetting frees it.

**Cost.** Such a mixed request gets 503 in place of 429, up to a second later.

**Tests.** `AdmissionTest.withNoRoomAResendIsStillADuplicateAndARunWithANewEventAddsNothing` and `RenewalTest.withNoRoomForEntriesAResendIsAnsweredInThatOfTheNextTick`. `timeWithoutRoomDoesNotCountTowardRemember` is expected to fail.
