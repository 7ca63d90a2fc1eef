# Open: `status` does not name a deployed meter that can bill no amount

**Found by** a reviewer of the known limits, a model.

**How it showed.** A meter of `$.tokens` or `data.tokens` that an earlier release took still bills nothing after the upgrade. Only `without_value` shows it.

**Cause.** Only `CommandCheck` asks `MeterSlips`, so only new builds are checked.

**Fix.** None yet, and none was tried. The lead is a warning in `status` for each such build.

**Cost.** None.

**Test.** `DeployedSlipTest`, which is expected to fail.
