# Control could commit a decision that no replica could read

**Found by** a model, with [one such input](a-name-that-could-not-be-read-back.md).

**How it showed.** That entry ended two of three nodes at every start. Its input has been refused since, and no other is known.

**Cause.** The leader tried a decision on a copy of its state as an object, and never as the bytes that it logs.

**Fix.** `ControlState.decide` also encodes it, reads it back and replays that. A change that fails either check is refused and noted in the trail. The others in its batch now take effect, so a faulty change that is proposed at every look cannot hold up a rollback.

**Cost.** One more copy of control's state for each decision.

**Test.** `DecisionsTest.aChangeThatCouldNotBeReadBackIsRefusedAndThoseBesideItTakeEffect`.
