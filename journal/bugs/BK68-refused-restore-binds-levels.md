# A refused restore bound the names of levels

**Found by** a tester of release 0.5.0, a model.

**How it showed.** After a file was refused for a changed level, `patch` could not put the definition right.

**Cause.** Control bound the names once a restore had been tried.

**Fix.** It binds them once the cluster opens. Until then the ledger compares them again at the end of the file.

**Cost.** None.

**Test.** `RestoreRulesTest.afterAFileIsRefusedAPatchMayChangeALevelUntilTheClusterOpens`.
