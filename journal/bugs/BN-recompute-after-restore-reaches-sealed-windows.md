# A recompute after a restore reached the lost cluster's sealed windows

**Found by** the model that fixed [K65](BK65-restore-makes-flaws-permanent.md), by reading and then on real nodes.

**How it showed.** A caught build was restored, and patched with `--recompute`. A short window that had sealed before the loss lost its mark. Only that fix made this possible. By reading, release 0.5 already had such a window's backfills restated.

**Cause.** The version's cursors were still at the first tick, so the order took every window for unsealed.

**Fix.** The ledger tells control of a hold with all that either cluster has sealed (`Sealing.after`), so the order spares those windows.

**Cost.** None.

**Test.** `RestoreTest.aRecomputeOfAVersionThatIsStillBehindLeavesTheLostClustersSealedWindowsAlone`.
