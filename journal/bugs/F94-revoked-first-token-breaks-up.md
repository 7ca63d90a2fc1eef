# Once the first token was revoked, `up` exited 3 on a sound cluster

**Found by** the tester of leads at the edges, a model.

**How it showed.** `up` waited three minutes and exited 3, and every command with `--dir` got 401.

**Cause.** `--dir` took only the token in `cluster.json`, and `up` took a 401 for not being ready.

**Fix.** `SWITCHYARD_TOKEN` stands in if the stored token gets a 401, and `up` otherwise says so at once. It does not come first, since it is often set for another cluster.

**Test.** `UpAndDownTest.onceTheFirstTokenIsRevokedTheOneInTheEnvironmentStandsIn`.
