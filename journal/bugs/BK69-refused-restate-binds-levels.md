# Open: a refused `restate` binds the names of its build's levels

**Found by** a tester, a model.

**How it showed.** After `restate --with v2` was refused for a span in the future, `patch` could no longer change the key of v2's level, though v2 had billed nothing.

**Cause.** `Restatement.run` calls `keepBuild` before most of its checks.

**Fix.** None yet, and none was tried. The lead is to keep the build only after all checks.

**Cost.** None.

**Test.** `RefusedRestatementTest`, which is expected to fail.
