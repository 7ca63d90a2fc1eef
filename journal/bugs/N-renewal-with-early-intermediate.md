# A renewed chain whose intermediate had yet to begin was never taken up

**Found by** the tester of `send` and certificates, a model.

**How it showed.** A node got a chain whose intermediate certificate began 10 s later. It warned once and kept its old certificate for good.

**Cause.** `NodeTls.refresh` tried unchanged files again only after one kind of exception. The trust manager wraps that exception for an intermediate.

**Fix.** Files that were refused are tried again each second, whatever the cause. The warning still comes once for each change.

**Cost.** A few signature checks a second while the folder holds files that cannot be used.

**Test.** `RenewalTest.aChainWhoseIntermediateHasYetToBeginIsTakenUpOnceItHas`.
