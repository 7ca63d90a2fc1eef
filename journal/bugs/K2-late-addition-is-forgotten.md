# The record of a job's late addition went with one node's disk

**Found by** the authors, who wrote it down as a limit; the tester of known bugs, a model, showed it on a cluster.

**How it showed.** A job added 14 s after `process` had returned, and its window sealed without that. Once that node's disk was replaced, `status` showed nothing.

**Cause.** The record was one file on one node. The other nodes went on running the build, so a change of leader also let more windows seal short.

**Fix.** Control logs it as soon as a heartbeat tells of it. Every node then stops the build, `status` names the windows, and the trail keeps them after the patch.

**A gap in the first try.** Control looked only now and then, and the script killed the node between `status` showing it and the next look.

**Which windows.** All since the version was deployed. The late event's own window would mislead: slower threads of earlier events die with the process, unseen. The build's start
would too, since a patch takes over whatever has not sealed. A tester of the fix, a model, showed that this left out a backfill's window, which can be of any age.
Control does not know those, so the record says that they are affected too, and gives no dates.

**Left.** A window that sealed before the first late call is short until it is restated. Nothing can foresee that call. A job may keep `meters` for any time, and for good reasons
without using them, so to wait for its threads or for the garbage collector would stop sound jobs. Since 0.5, no invoice takes such a span.

**Tests.** `LateUseTest`, and `HostileJobsTest.anAdditionAfterItsWindowSealedIsReportedThroughARestartAndRestated`, which now deletes the nodes' own records.
