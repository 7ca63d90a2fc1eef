# `token revoke` with the token for its name stored it in clear

**Found by** a tester of the operator's tools, a model.

**How it showed.** The command was refused, so the token stayed valid, and control's log held it on three disks.

**Cause.** The refusal quoted the name, and control logs each outcome.

**Fix.** A name in the form of a token is a wrong call, which never reaches control. That holds for `token create` too, whose token could else not be revoked.

**Test.** `CommandCheckTest.aTokenInThePlaceOfItsNameNeverReachesTheLog`.
