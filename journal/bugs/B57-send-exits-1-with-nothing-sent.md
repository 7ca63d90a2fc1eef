# `send` exited 1, "the rest counted", with nothing sent

**Found by** a tester of release 0.5, a model.

**How it showed.** With the cluster down, a script that follows the help never sent the file again: 0 of 100.

**Cause.** Exit 1 also stood for every failure to begin, and for input that was not read to its end.

**Fix.** Only the report of a whole input exits 1. No node, a refused token, an unreadable file, no temporary room and a damaged gzip all exit 3.

**Test.** `SendCommandTest`.
