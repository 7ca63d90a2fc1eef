# Open: the hand-over after a move reprices other owners' backfills

**Found by** a tester of later fixes, a model.

**How it showed.** A canary with other code had 5% of the buckets. After a move, the operator ran the command that `restore` printed, and a tenant that the canary never had was billed 701 for 101.

**Cause.** [K29's fix](BK29-restore-reprices-patched-windows.md) gives an owner that is left behind a span, but no buckets. Before it, the canary's own tenants were billed wrongly, with no command needed.

**Fix.** None yet. `restore` now says to add `--tenant` there, which is advice and no fix. The head needs the old owner's cells.

**Test.** `MovedRestatementTest.aTenantThatSuchAnOwnerNeverHadKeepsItsPrice`, which is expected to fail.
