# A restore lost a hand-over of later backfills

**Found by** a tester of release 0.5.0, a model.

**How it showed.** After a move, `restate --later-backfills` named `v1-b0`. After a restore from the archive, those backfills waited again.

**Cause.** The first cluster had used the same id. Both heads got the same name, so the restore gave neither a build.

**Fix.** The heads of a cluster that is restored from its archive have the archive's last time in their names.

**Cost.** None.

**Test.** `RelivingTest.aHandOverKeepsItsBuildThoughAnEarlierClusterHadTheSameId`.
