# An intermediate certificate ended without a warning

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** `status` gave no warning for a chain whose intermediate ended in an hour.

**Cause.** A node reported only the ends of its own certificate and of the authority.

**Fix.** It reports the earliest end in its chain. The first try also counted an old copy of an authority that `ca.pem` had renewed, and warned falsely, as its tester, a model, showed.

**Test.** `RenewalTest.aChainEndsWithItsIntermediateIfThatIsSooner` and `aChainOutlastsItsOldCopyOfAnAuthorityThatWasRenewed`.
