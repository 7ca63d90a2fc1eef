# A log file that could not be opened made a replica forget its promises

Found by the reviewer of the code, a model.

**How it showed.** By reading: with one peer down, the group then waited at the gate.

**Cause.** The applier called `repair` for any `IOException`.

**Fix.** It waits and reads again, unless the error shows damage. `status` has the cause meanwhile.

**Cost.** None.

**Test.** `LastCopyTest.aLogFileThatCannotBeOpenedIsReadAgainLater`.
