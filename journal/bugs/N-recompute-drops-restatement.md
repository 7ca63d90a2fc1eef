# A recompute took a restatement out of an incomplete window's invoice

**Found by** a tester of restores, a model. It came with [an earlier fix](N-recompute-of-partly-restored-window.md).

**How it showed.** `restate --with v2` of small windows put the invoice of a partly restored window right. After `patch v1 --recompute` it said 1,000 again where 1 was right, and a second `restate` was refused.

**Cause.** Once recomputed, the large window stood for all of this cluster's events. But only its small ones can be restated.

**Fix.** A period reads the small windows while one has a restatement that no recompute has replaced. A recompute replaces one only if it is of the same version, with a build that is no older, and that version owns all of the window.

**Cost.** The invoice then lacks the recompute in small windows that had sealed before it. `restate` takes those.

**Test.** `PartlyRestoredTest.aPeriodHasEveryRestoredOrRestatedWindowThatIsKept`.
