# `restate --tenant` with a misspelt name exited 0

**Found by** a tester of corrections, a model.

**How it showed.** It said "Recorded 0 adjustments", as for a tenant that was right already. It also ended an overlapping restatement with another build.

**Fix.** It is refused before it begins if the tenant has no rows or adjustments in the span, the build makes none, and no order or flaw is there to be ended.
A ramp's check for recent usage would not do: the bad build may have dropped all of the tenant's events.

**Test.** `RestateCommandTest.aTenantWithNoUsageInTheSpanIsRefusedSinceItMayBeMisspelt`.
