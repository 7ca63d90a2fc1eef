# A node that had just started refused a billable event

**Seen.** Seed 719 of the simulator, at a7b1d707: an event was listed as never counted, all machines went down for 3 s, and its backfill then got `too_late` with `may_have_counted`. It was never in a release.

**Cause.** [Vouchers](../late-events-stay-billable.md) need cluster version 3, and a node took the version from its copy of control's timeline. A node can lead a log before it has that copy, and an empty timeline has the oldest version.
The first guess was the 30-day outage in the same seed, since an outage had caused the two failures before it. One printed line showed that no search had even begun.

**Fix.** Such a refusal stands only if the node knows the newest epoch of the log. Otherwise the run is in doubt, and its sender tries again.

**Test.** `JustStartedTest`.
