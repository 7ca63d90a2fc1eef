# A job that changed its event's data was caught keeping state

**Found by** a tester of 0.5.0, a model.

**How it showed.** A job removed a member from a map inside `data`. It got stuck, and all its sealed invoices turned incomplete.

**Cause.** The witness was given the maps that the billing run had changed.

**Fix.** Each run begins with freshly decoded data, in a worker and in `JobTester`.

**Cost.** A checked event is decoded three times.

**Test.** `RunsOfOneEventTest.aJobThatChangesItsEventsDataKeepsNoState` and `JobTesterTest.aJobMayChangeTheMapsOfItsEvent`.
