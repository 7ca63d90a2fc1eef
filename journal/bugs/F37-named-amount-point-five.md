# ".5" was an amount in `value`, and none in a named field

**Found by** the tester of the data path and the tester who followed up others' reports, both models.

**How it showed.** ".5" and "5." billed 5.5 in `value`, and 0 in a field that a meter names.

**Cause.** `MeterDefinition` had a narrower grammar of its own.

**Fix.** It asks `Decimals`, as the decoder does. Rows that are already stored stay as they are.

**Test.** `MetersTest.aNamedFieldIsAnAmountExactlyIfItCouldBeTheEventsValue`.
