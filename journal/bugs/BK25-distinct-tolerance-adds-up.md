# A period's distinct row can differ by more than the tolerance (open)

**Found by** the authors, models, who listed it as a limit.

**How it showed.** Each of 20 windows has 95 regular users and 5 who come once. A candidate that misses those 5 passes `--tolerance 5`, and the period has 95 users for 195.

**Cause.** The guard judges each window, and a period unites their members.

**Fix.** None. A window must seal before the rest of its period is known, and it cannot tell a missed guest from a missed regular. Allowing no member to differ was tried. It bounds every period, but rolls back the [good ramps](B44-many-tenants-void-tolerance.md) that the manual allows: seven cases of `DifferencesTest` fail.
A guard that remembers each member's last window on both sides could stop the ramp at the second window. It would hold every member for the whole ramp, and was not built. To hold a distinct meter exactly, add `--expect-diff users=0%..0%`.

**Cost.** None.

**Test.** `DifferencesTest.aPeriodsDistinctRowIsWithinTheToleranceThatItsWindowsPassed` is expected to fail.
