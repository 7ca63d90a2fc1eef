# Valid events were refused as invalid while a cluster awaited its restore

**Seen.** `MovedIdentitiesTest` got 422 for a valid event, where it expects 503. It was never in a release.

**Cause.** Such a cluster answers `unknown` for each event of a run, and counted them as rows. Runs from another node had become
[blocks](../blocks-from-the-gateway.md), which that read as malformed, and a gateway turns a malformed run into invalid events. A sender would have dropped them.
By hand it passed whenever the node that was asked led the event's log. The change had been tried in the simulator and by `chaos`, but neither sends through that gate.

**Fix.** It counts a run of either form. And for the kind: a gateway makes its live runs of valid events only, so if any node calls one malformed, its events are now `unknown`.
The other readers of runs on a leader's node were checked. They see only clients' runs and backfills, which stay rows.

**Tests.** `MovedIdentitiesTest`, `PackingTest`, `RunPackerTest`.
