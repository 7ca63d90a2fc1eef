# A job that hung on one backfill held up other tenants for minutes

**Found by** the tester of guards and backfills, a model.

**How it showed.** The job hung on one of a request's 1,000 backfilled events. Another tenant's later backfill and sealed `usage` still waited after 170 s.

**Cause.** A bucket was held only once a step of a single event had failed, and each halving on the way cost a whole timeout.

**Fix.** If the worker names the event, its bucket is held at the first failure. Otherwise the step is still halved.

**Limit.** One step runs at a time, so other tenants can still wait for one try of the held bucket.

**Test.** `BackfillerTest.aBucketThatTheFailureNamesIsHeldWithoutASearch`, and six more seeds of its test with overlapping leaders.
