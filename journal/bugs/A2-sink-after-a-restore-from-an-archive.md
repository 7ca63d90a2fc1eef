# A2: a sink set aside what a restore from an archive had brought back

**How it showed.** A model that tested the product kept a sink running through a restore. The unsealed windows and their backfills went to `superseded_*`, periods failed, and the warning said to bill them, which would bill twice.

**Cause.** A takeover assumed a file, which loses whatever it lacks.

**Fix.** If every cluster since the schema's was restored from an archive, those rows are deleted, and come again from the feed. Restatements are still set aside, and so are windows over a minute past the archive's end.

**Test.** `InheritanceTest` has the rule. No test of the build runs a sink through such a restore; the tester's script did.
