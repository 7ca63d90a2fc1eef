# A plan that went through the upgrade had no guard

**Found by** the tester of operators' tools, a model.

**How it showed.** A plan from release 0.2 sealed 1,000 in place of 100, in a window that opened after the upgrade.

**Cause.** It got its guard only at its next step.

**Fix.** The upgrade's entry, which control's leader proposes before its first tick, gives it one. Windows that were already open stay unguarded.

**Cost.** One epoch.

**Test.** `OlderEntriesTest.aPlanFromBeforeGuardsIsGuardedFromTheFirstWindowAfterTheUpgrade`.
