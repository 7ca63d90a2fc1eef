# State that only a rare type of event touched hid among busy ones

**Found by** the witness's author, a model.

**How it showed.** A busy job had one event in a thousand checked, whatever its type. So 100 rare stops most likely got no check.

**Cause.** One count of events chose the sample for all types.

**Fix.** Each of an instance's first 32 types is sampled by itself. About half of the events of a rare type are now checked.

**Still open.** State that only a few events of a busy type touch can hide. No check closes that: a job can answer alike on any number of trial runs, and differ on the next.

**Cost.** With n busy types, n events in a thousand are checked. Each event's type is read.

**Test.** `WitnessTest.aRareTypeOfEventIsCheckedOftenAmongBusyOnes`.
