# A restored cluster took the schema of another founding

**Found by** a tester of the sink's fixes, a model.

**How it showed.** A cluster was founded again from its charter, and the sink [refused its old schema](N-sink-skips-refounded-cluster.md). After a move by backup and restore, it took that schema, and exited 0 with 10 events where 17 was right.

**Cause.** A restored history named its earlier clusters only by the charter's id.

**Fix.** It also has each one's first tick, and the sink compares that with the schema's. Backups and schemas of 0.3.0 have none, and go by the id.

**Test.** `PostgresSinkTest.theSinkGoesOnInARestoredClusterAndRefusesTheOldOneFromThen`.
