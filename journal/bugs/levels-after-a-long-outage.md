# A read of levels filled the ledger's heap after a restore

**Found by** the simulator, whose seed 205 ran out of 2 GB.

**How it showed.** All machines were down for 30 days, a backup was taken before the ledger had caught up, and it was restored.

**Cause.** Every large window that the backup had not sealed was listed as partly kept, and then asked about by itself: 216,000 windows of 12 s, for each read.

**Fix.** A window whose first small one was not sealed has nothing from the backup, and nor have those like it, so the list skips to the next turn.

**Wrong guess.** That the list began in 1970. Clamping it to the read's span changed nothing, and printing the bounds took less time than that try.

**Test.** `SimulatorTest`, in its thousand seeds.
