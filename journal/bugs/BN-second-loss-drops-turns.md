# A cluster that was lost soon after its restore handed on no turns

**Found by** a tester of the fixes, a model.

**How it showed.** Plain patches fell into an open large window, and the cluster was lost. Its heir billed rightly. A cluster restored from the heir's first cuts billed 3,941 for 2,519, and no invoice waited.

**Cause.** A cut had only the commits that the [replaced builds](BK29-restore-reprices-patched-windows.md) had made so far, so the newest build got the rest of their events.

**Fix.** A cut also has each turn of its unsealed windows, to its end.

**Cost.** Where a log has had no earlier turn, a turn counts from the start of time. With other `--logs`, that can only make invoices wait.

**Test.** `BuildTurnsTest.aRestoredClusterThatIsLostDuringATurnHandsAllOfItOn`.
