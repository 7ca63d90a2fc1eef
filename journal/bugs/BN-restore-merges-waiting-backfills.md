# A restore counted two waiting backfills with one id once

**Found by** a tester of the operator's tools, a model.

**How it showed.** A backfill waited for a patch, and its id was used again after `--remember`. After a restore the invoice was 1 for 1,001.

**Cause.** All waiting backfills are logged at the archive's last tick, where the second passed for a repeat.

**Fix.** `TickIdentities` also compares the events' times. Two that counted never share both, since the second would have been refused as `may_have_counted`.

**Cost.** None.

**Test.** `AdmissionTest.twoArchivedBackfillsWithOneIdEachCountOnce`.
