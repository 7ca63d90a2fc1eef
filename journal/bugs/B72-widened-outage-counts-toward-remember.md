# After a widening, one log's outage counted toward `--remember`

**Found by** a tester of identities, a model.

**How it showed.** A widened tenant's new log was down for longer than `--remember`. Its resends got `unknown`, and then counted again: 1,388 for 1,350.

**Cause.** The former log forgot by its own served seconds, though another log judged the resends. If that one's time lagged, it even took an unchanged event again.

**Fix.** Each log notes its served seconds at each widening, in its checkpoints (`Widenings`). Each replica that still holds identities from before one asks the bucket's other logs how long they have served since, and forgets only that far (`Successors`). That needs cluster version 2. A store no longer forgets by a count that it guessed at its start.

**Cost.** Until `--remember` after a widening, one small call from each such replica to each of those logs at each flush. While one of them is down, the others forget nothing from that time on, and need the room.

**Test.** `WidenedOutageTest`.
