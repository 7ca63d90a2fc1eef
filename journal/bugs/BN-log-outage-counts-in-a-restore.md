# A restore counted one log's outage toward its memory

**Found by** a tester of release 0.5.0, a model.

**How it showed.** One log was down for longer than `--remember`. After a restore, resends with new times counted again: 100 for 50.

**Cause.** The restore measured the span by control's ticks.

**Fix.** Each segment's header has its log's served seconds, and the restore reads back as far as any log needs.

**Cost.** A few bytes in each header, which release 0.5 passes over. Its own segments lack them, and are measured as before.

**Test.** `RelivingTest.anOutageOfOneLogDoesNotCountTowardItsMemory`.
