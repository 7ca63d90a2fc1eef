# A backfill after an upgrade rolled back a sound ramp

**Found by** a tester of the fixes for release 0.6, a model.

**How it showed.** Under `--tolerance 10`, release 0.5 had billed a backfilled peak of 10,000. After `upgrade finalize`, a backfill that the base read as 100 and the candidate as 50 rolled the ramp back, for a difference of 9,900%. Both peaks were still 10,000.

**Cause.** [A fix](BN-backfill-gets-tolerance-twice.md) took the base's side of a largest, smallest or latest amount from `Leeway`. A window from before cluster version 2 or a restore has none, so the base lacked its earlier backfills.

**Fix.** Where the owner's rows stand in for the base's, its backfills do too. So they do in a row with backfills from a lost cluster, whose open window an archive has restored.

**Cost.** A backfill of such a row must pass alone.

**Test.** `TotalsSoFarTest.withNoAccountTheBaseHasTheOwnersBackfilledPeak`.
