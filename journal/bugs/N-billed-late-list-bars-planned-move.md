# A late list that was billed whole barred a planned move

**Found by** the tester of moves and the sink, a model.

**How it showed.** With 4 million billed late events, `restore --nothing-lost` said to run `late bill`, which billed none.

**Cause.** A node walks over billed events when it reads its list, at about 3 s a million on a busy machine. `backup` gave up after 10 s and recorded that the list could not be read.

**Fix.** `backup` waits as long as `late bill` does, 30 s. A list that is too slow for both still needs `--drop-late`.

**Test.** `BackupCommandsTest.anEmptyLateListThatIsSlowToReadBarsNoPlannedMove`.
