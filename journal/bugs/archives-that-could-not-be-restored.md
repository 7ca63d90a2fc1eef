# Archives that could not be restored

**Found by** a tester of release 0.5, a model. `restore` sends the lost cluster's versions and epochs as one command over HTTP. The simulator does not go through that request, and neither does `restore --check`.

## After a job was caught finishing late

**How it showed.** `restore` exited 2 with `Unrecognized field "of_the_machine"`, even if that build had long been patched.

**Cause.** The command carries each late use. Jackson writes a field for its `isOfTheMachine()`, and the reader of request bodies refused that as a misspelled option. The reader of logs had [met the same](../cluster-version.md).

**Fix.** Both now use `Json.EXACT`. The test is `RequestTest`.

## After many versions

**How it showed.** With 32 retired versions of 50 KB of meters each, `restore --check` passed, and `restore` said "the body is over 3 MiB". With 5 KB, that takes about 300 versions.

**Cause.** Control never forgets a retired version's settings, and keeps them twice if they define a level. All must fit one entry of the new cluster.

**Fix.** Only where the command would not fit, `FormerBuilds` leaves out retired versions' settings, which are only shown, and then the oldest kept builds. A backfill that needs such a build waits for a hand-over.
The test is `FormerBuildsTest`. Sending the builds in several commands would lose none, but needs a new command and a restore that can resume among them.

**What is left.** Each build that defines levels also adds an epoch of about 1 KB, and those are all kept. So some thousands of such builds, or fewer with many levels each, still do not fit, and `--check` does not say so.
