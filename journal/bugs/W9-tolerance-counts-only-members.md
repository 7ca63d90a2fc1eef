# A tolerance of 1% doubled an invoice's distinct users

**Found by** a tester of release 0.4, a model.

**How it showed.** `v1` counted users by name and `v2` by email. The ramp passed with `--tolerance 1`, and a period across it had 20 users for 10.

**Cause.** The guard compared how many members each side had. A period unites its windows' members, so it matters which they are.

**Fix.** A distinct row differs by the members that one side has and the other lacks, whichever side has more of those. That is never less than the difference of their numbers,
and it bounds what the window can add to the union. A plan that 0.4 began keeps the old rule, since the ledger replays its comparisons: the new one is `byMember` in the guard's terms.

**Cost.** One more look-up for each member, only under a tolerance. The bound is for each window, so a period can still differ by more if other members differ in each.

**Test.** `DifferencesTest.aMemberThatOneSideLacksCountsThoughBothHaveAsManyUnlessTheGuardIsOlder`.
