# A side worker that stopped responding was never replaced

**Found by** the tester who checked a record of clients' requests, a model.

**How it showed.** After SIGSTOP on the process that computes backfills, an adjustment was still missing 255 s later.

**Cause.** Only the workers of lanes were watched. Each new attempt leased the same silent process.

**Fix.** `WorkerProcess.watch` holds the rule for both kinds, and side workers are watched too.

**Test.** `SideWorkersTest`.
