# `upgrade status` crashed on a cluster of 0.4

**How it showed.** With the new command installed first, `upgrade status` and `upgrade finalize` printed a `NullPointerException` and exited 3, "run it again".

**Cause.** A status from 0.4 has no `upgrade`. The tests had only clusters of this release and the next.

**Fix.** Both exit 1, and say that this one upgrade stops every node. **Test.** `UpgradeCommandTest`.
