# A restore rolled back a finished ramp

**Found by** a tester of release 0.5.0, a model.

**How it showed.** A guarded ramp completed, and its candidate was patched to a new price. After a restore the guard rolled back and wiped out the patch: 7 for 70.

**Cause.** The new cluster computed the sealed small windows again with the newest builds. It threw those rows away, but the guard and the shadow still compared them. Control had also lost the fences that tell it of a later patch.

**Fix.** A window that the lost cluster sealed is settled: no lane is busy for it, and nothing compares it. Control is told that it has sealed even while the workers are behind. Fences are carried over. If the candidate was patched after its plan, a guard that still has unsealed windows gives them the base's rows, and rolls nothing back. See [the design](../restore-decides-nothing.md).

**Cost.** None.

**Test.** `RestoredVersionsTest.aFinishedRampAndALaterPatchStay`.
