# A sink refused all history after a restore was confirmed

**Found by** a tester of fixes, a model.

**How it showed.** A restored cluster was moved before `confirm-restore`. The next one was confirmed, but `missed` kept all time before the first backup as `was_uncorrected`.

**Cause.** The sink listed a restore's doubts with known flaws, which a takeover keeps.

**Fix.** They are `unconfirmed`. A takeover keeps only the part that a lost cluster's backup lacks.

**Cost.** One more reason in `missed`.

**Test.** `SinkAfterLossTest.aRestoreCanBeConfirmedInTheClusterAfterNext`.
