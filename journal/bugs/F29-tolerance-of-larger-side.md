# `--tolerance 50` let 99% too much seal

**Found by** the tester of ramps, a model.

**How it showed.** A candidate that billed 199 for each 100 completed its plan.

**Cause.** The difference was divided by the larger side.

**Fix.** It is divided by the base's number. A guard's terms say which rule they follow, so that an old ledger's log replays as before. A plan that
release 0.3 began keeps the old rule.

**Cost.** A row that the base lacks is within no tolerance.

**Test.** `DifferencesTest.aToleranceIsAShareOfTheBasesNumber`.
