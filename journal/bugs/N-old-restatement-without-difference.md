# A window that 0.3 restated with no difference was backfilled by its owner

**Found by** a model, by reading.

**How it showed.** Under 0.3, `v2` restated three hours, and the middle one had no events. After the upgrade, the bad `v1` billed a backfill into that hour.

**Cause.** That release recorded only differences, and [the upgrade](W4-restated-window-loses-its-build.md) makes its heads from those.

**First fix.** If one version restated two windows in turn within 20 minutes, those between got a head whose build no node has. That left the windows before a run's first difference and after its last to their owner.

**Fix.** Nothing stored says where a run began or ended, but it took only sealed windows, and at most 50,000 of the smallest. So every window that near to a difference gets such a head, also if another version had restated it before.
Their backfills wait, and `status` names `restate --later-backfills`. Giving them to the restating version was the other way, but most were probably never in the run.

**Cost.** After a restatement under 0.3, a backfill into the 35 days before it waits for an operator, once.

**What is left.** A run that found no difference at all recorded nothing and changed no total, so its windows stay their owners'. Holding every backfill into an upgraded cluster's past was weighed,
but a charter does not tell 0.3 from 0.4, so it would stop the invoices of clusters that never restated. The changelog's upgrade step covers such a run.

**Test.** `OlderHeadsTest.aWindowBetweenTwoOfOneRunHasNoKnownBuildSoItsOwnerDoesNotBillIt` and the two after it, from the ledger's entries. No fixture of 0.3 has such a run.
