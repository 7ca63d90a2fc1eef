# A refused `restate` bound the names of its build's levels

**Found by** a tester, a model.

**How it showed.** After `restate --with v2` was refused for a span in the future, `patch` could no longer change the key of v2's level, though v2 had billed nothing.

**Cause.** `Restatement.run` had control keep the build before most of its checks.

**Fix.** It does so just before its first difference is staged, or its draft is swapped in. From then on a failure exits 3.

**Cost.** The checks of levels run twice, since a build that was still loading has its levels only at the second.

**Test.** `RefusedRestatementTest`, and `CommandPairsTest`, which compares the kept builds.
