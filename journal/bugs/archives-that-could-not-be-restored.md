# Archives that could not be restored

**Found by** a tester of release 0.5, a model. `restore` sends the lost cluster's versions and epochs as one command over HTTP. The simulator does not go through that request, and neither does `restore --check`.

## After a job was caught finishing late

**How it showed.** `restore` exited 2 with `Unrecognized field "of_the_machine"`, even if that build had long been patched.

**Cause.** The command carries each late use. Jackson writes a field for its `isOfTheMachine()`, and the reader of request bodies refused that as a misspelled option. The reader of logs had [met the same](../cluster-version.md).

**Fix.** Both now use `Json.EXACT`. The test is `RequestTest`.
