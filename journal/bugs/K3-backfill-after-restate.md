# A backfill after `restate` was billed by the version that was found wrong

**Found by** the project's own check of its promises, and shown on a running cluster by the tester of known bugs, a model.

**How it showed.** v1 billed 1,000 times too much, and the window was restated with v2. One more backfilled event of 1 made the sum 1,001.

**Cause.** A backfill went to the window's owner. Restating left no record of its version.

**Fix.** A restatement ends by recording its span and version in the ledger (`Restaters`). A backfill step says how many restatements it knew of, and the ledger refuses one that missed any.
If backfills were recorded while it ran, the restatement makes a second pass. Recording the version first would have saved that pass, but a version that fails on the span would then have taken over its backfills.

**Cost.** After a restatement, each log's next step is computed twice. Spans that release 0.3 restated have no record, so restate them again before you backfill into them. A backup does not carry the record.

**Test.** `BackfillerTest.aBackfillAfterRestatingIsComputedByThatVersionEvenIfItsStepBeganBefore`.
