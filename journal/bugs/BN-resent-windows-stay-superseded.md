# Exact windows stayed `superseded` after a restore from an archive

**Found by** a tester of the sink's fixes, a model.

**How it showed.** After a full resend the cluster was exact, but its last 5 to 7 windows stayed set aside, so each period over them failed.

**Cause.** The sink took the archive to end at its last cut of history, though its logs reach further. It also compared totals with totals and backfills with backfills, though a resend turns one into the other.

**Fix.** It goes by the logs' end, and also compares each row together with its backfills.

**Cost.** One more query for each window that is set aside and has changed.

**What is left.** A copy from after the archive's end stays aside if the new cluster has more there. The schema has no identities, so nothing can tell whether those events include the copy's.

**Test.** `InheritanceTest.onlyArchivesBringEventsBackAndOnlyAsFarAsTheyHadCome` and `SinkAfterLossTest.whatAnArchiveBringsBackIsReplacedAndWhatItLacksIsSetAside`.
