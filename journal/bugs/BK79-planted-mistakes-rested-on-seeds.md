# Planted mistakes rested on seeds that shift

**Found by** a reviewer of release 0.5.0, a model.

**How it showed.** 17 of 108 mistakes had no recorded seed, nine of those were never run, and CI ran none. A run that checked no invoice would have passed.

**Cause.** Each change to what is simulated gives every seed another run, so a rare mistake's seed was lost again and again.

**Fix.** `mistakes.json` names a test method for 102 of them. Half had such a test already, and the others got one or had it found among the simulator's stories. The other six are caught by one of the first nine seeds, so a shift is unlikely to lose them.
`mistakes.py --fit` checks in a second that each edit finds its text. `--named` compiles each, and sees its test fail. CI runs that.

A run of 200 seeds or more fails under an average of 30 checked invoices a seed, or 5 with levels and no doubt. Seeds 1 to 200 had 72 and 14.

**What failed.** Taking any failing test for a catch. `DiscountStoriesTest` failed under unrelated mistakes, since its second ramp did not step in the shifted run. `MalformedSnapshotTest` failed for two that change a snapshot's form. The search leaves both out.

**Cost.** A compiler and a JVM for each mistake.

**Test.** `mistakes.py --named`, and `SimulatorTest.seedsThatBreakNoPromiseFailIfTheyCheckLittleOrAreSlow`.
