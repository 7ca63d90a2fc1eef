# After a disaster, no span that held the outage could be exported

Found by the tester of edge cases, a model.

**How it showed.** Every form of `export` exited 1 and advised `incomplete=true`, which the command did not have. So the month of the outage had no invoice run.

**Cause.** `export` had no way to ask for incomplete windows, and the call behind a period's export had none to give them.

**Fix.** `export --allow-incomplete` takes them once they have stopped changing, and says how many there are, with the first and the last. The refusal names that option.

**Cost.** One more option: taking such windows unasked would bill too little in silence.

**Test.** `KeepingDataTest`.
