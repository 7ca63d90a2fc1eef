# A job's change to a map inside `data` was lost for some events

**Found by** the tester of the data path, a model.

**How it showed.** A job removed a member of a nested map and summed the rest. It billed 1000 for one event and 100 for another with the same usage. Release 0.2 and the test kit gave 100.

**Cause.** An event that is stored in columns got a new view of a nested map at each look-up. One that is stored whole was parsed once.

**Fix.** `NestedValues` remembers the maps and lists that the event at hand has given out. The outermost map is still new at each call, as it always was.

**Test.** `NestedValuesTest`.
