# `restate --abandon` failed as the manual printed it

**Found by** the tester of the operator's tools, a model.

**How it showed.** `backup`, `restore` and the manual say to run `restate --abandon`. With its span, that exited 2 for want of `--with`.

**Cause.** The option was required of every `restate`, though abandoning never reads it.

**Fix.** Only a run that computes needs it.

**Test.** `RestateTest.aSpanThatIsHalfRestatedIsNotExportedUntilThatIsFinishedAndIsIncompleteIfAbandoned`.
