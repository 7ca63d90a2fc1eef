# A `restate` that exited 1 had ended another

**Found by** a tester of release 0.5, a model.

**How it showed.** The second one's job threw. It had ended the first, and 40,000 was exported for 40.

**Cause.** The ledger dropped earlier drafts as the later one began.

**Fix.** From cluster version 2, it drops them at the later one's first difference, or at its swap. From just those steps on, a failure exits 3. Waiting for the swap alone would let two drafts share one order, so that either's end freed the other's invoices.

**Cost.** Both compute for a while. If the earlier ends first, it shows until the later does.

**Test.** `DraftsTest.aLaterRequestEndsTheEarlierOnlyOnceItHasFoundADifferenceOrEnds`.
