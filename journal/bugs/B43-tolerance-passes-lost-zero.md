# Under a tolerance, the guard took "no value" for 0

**Found by** a tester of release 0.5, a model.

**How it showed.** A candidate dropped amounts of 0. A tenant who went from 500 seats to 0 was invoiced 500.

**Cause.** The comparison read an absent amount as 0. A period passes over a row with no amount.

**Fix.** No share allows a `min`, `max`, `latest` or a level's change that has an amount on one side only.

**Cost.** The ledger's replicas must agree, so it holds for windows that open at cluster version 2. A candidate that drops a whole row of such a meter now needs `--expect-diff METER` without bounds.

**Test.** `DifferencesTest.noShareAllowsAPeakToLoseItsAmountFromTheSecondClusterVersionOn`.
