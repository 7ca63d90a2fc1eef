# A stuck base's recompute is refused for a repair that has ended

**Found by** a tester of guards, a model. **Open.**

**How it shows.** One candidate's windows were repaired from two bases, and the earlier base is stuck. Its `patch --recompute` is refused, since the windows "are taking" the other base's rows. No number is wrong, and a plain `patch` is not subject to that rule.

**Cause.** `RecomputeRules.holdCopiesOf` takes a repair to have ended once the candidate has sealed past it, which the stuck base prevents.

**Tries.** None, for lack of time. The command would have to carry the ledger's word on whether the candidate is still held.

**Test.** `system-tests/known-issues/stuck_base_refused_for_good.py`, which is expected to fail.
