# The simulator took a backfill's step to have one build of each version

**Found by** simulator seed 884, at commit c958c4b9. The checker was wrong, and the product right.

**How it showed.** "The wrong build billed a backfill": 80.446 was billed as 884.906, where `OneBuildBills` expected 724.014 or 80.446.

**Cause.** A step runs a version once for each owner whose events it computes. The base computed its own windows with scale 9, was patched to scale 11, and then computed a guarded window.
The step names only its oldest build, which is the one that the ledger's fence must judge, and the checker took that for the build of every run.
The manual lets both builds commit until `patch` returns, which it had not.

**Fix.** The simulated node tells the checker which build it ran for each owner. That build's rows are the only right ones. The checker now also demands that the step names the oldest build that it ran.
Accepting any build from the named one on would have been less strict.

**Cost.** None in the product. No seed shifts.

**Test.** `StepBuildsTest`.
