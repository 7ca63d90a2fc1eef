# A backfill into a restated window was billed by other code

**Found by** testers of release 0.4, models.

**How it showed.** A window was restated with `v2`, and a backfill came later. In three cases it was billed by code that the operator had found wrong:

| Meanwhile | Billed | Right |
| --- | --- | --- |
| The guard gave `v2` the base's build | 1,100 | 101 |
| `v2` was retired | 1,001 | 2 |
| The restatement was made by release 0.3, and the log had passed the span | 7,007 | 14 |

**Cause.** The ledger recorded the restating build, but a backfill used only the version's name. Control forgot a build once it was replaced. Release 0.3 recorded nothing.

**Fix.** Before it restates, a node has control keep the build and its jar, and a backfill runs that build. No fence applies to it.
At the upgrade, one node asks the same for the spans of 0.4. For 0.3, the ledger makes the spans from the restated adjustments, which name their version, and control keeps
that version's build, [unless it was ever patched](N-patched-version-stands-for-old-restater.md). Those spans do not count as restatements, so that the backfills in an old log are taken as they were.
A log's new leader therefore asks the ledger how it stands before its first step.

**What that broke.** A patch used to mend a backfill on which the restating version failed, and `restate` waits for such a backfill. With a kept build nothing could have ended that wait.
Falling back on the version's present build would have been this bug again. So the backfill waits, and `restate --later-backfills` names another build. The same goes for a build that 0.4 had dropped.

**Other ways.** Control could keep every build, but jars of up to 64 MiB would fill its snapshots. The ledger could hold the jar, which needs a second way to store and fetch one.

**Cost.** A kept build is never dropped, also if its restatement is refused or replaced. That is one jar for each build that has restated. Release 0.3 left no trace in a window [where nothing differed](N-old-restatement-without-difference.md).

**After a move.** A backup carries no build. Once a planned move could backfill the old cluster's windows, the new cluster's first version billed the restated ones: 12 for 30, on real processes.
The ledger now takes the spans from the backup's eras, under ids that no node has, so those backfills wait for `restate --later-backfills` too. Carrying the builds would need jars in the file and a way
to restore them into control. Refusing such a backfill would leave it with its sender. A recompute names no build for later backfills in any cluster, so it needs nothing.
A file of 0.4 lacks the spans of 0.3.

**Test.** `RestatingBuildTest`, `MovedRestatementTest` and `OlderHeadsTest`.
