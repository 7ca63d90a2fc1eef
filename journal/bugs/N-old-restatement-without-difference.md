# A window that 0.3 restated with no difference was backfilled by its owner

**Found by** a model, by reading.

**How it showed.** Under 0.3, `v2` restated three hours, and the middle one had no events. After the upgrade, the bad `v1` billed a backfill into that hour.

**Cause.** That release recorded only differences, and [the upgrade](W4-restated-window-loses-its-build.md) makes its heads from those.

**Fix.** If one version restated two windows in turn within 20 minutes, those between get a head whose build no node has. Their backfills wait, and `status` names `restate --later-backfills`.
Giving them to that version was the other way, but the two may have been separate runs.

**What is left.** Nothing stored says where a run began or ended. So the owner still bills a window with no difference before a run's first difference or after its last, and all of a run that found none. The changelog's upgrade step covers those.

**Test.** `OlderHeadsTest.aWindowBetweenTwoOfOneRunHasNoKnownBuildSoItsOwnerDoesNotBillIt`, from the ledger's entries. No fixture of 0.3 has such a run.
