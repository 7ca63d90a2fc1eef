# Open: the search for stops can keep invoices waiting

**Found by** CI.

**How it showed.** `LateStartsTest.soItDoesForMachinesThatRanWhileTheOldBuildHandedOver` waited two minutes for an export in vain, in full runs at 2f323413 and 52c77e49. It passed in the full run at f2f7fa4a, and alone at 52c77e49. In the first failure no node logged a failed mend, and the order was for the founding's window.

**Cause.** Not known.

**Tried.** The founding's window was mended in four runs by hand. Each replay configures the job anew, which takes this one 3 s, so a patch's windows now share their replays. That did not end the failure.

**Leads.** A replay that hangs has 20 minutes of patience, so take the stacks of the `mending` thread and the side worker. Also read what changed after f2f7fa4a.

**Test.** That one. It fails only at times, so it cannot be marked as expected to fail.
