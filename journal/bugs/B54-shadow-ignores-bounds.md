# With `--tolerance`, the shadow ignored tighter bounds

**Found by** a tester of release 0.5, a model.

**How it showed.** A candidate that billed 5% more passed the shadow under `--tolerance 10` and bounds of -20%..0%.

**Cause.** Control applied the tolerance again to the ledger's verdict.

**Fix.** It goes by the ledger's count of forbidden rows.

**Cost.** None.

**Test.** `PlanTest.aRowOutsideItsBoundsStopsTheShadowThoughItIsWithinTheTolerance`.
