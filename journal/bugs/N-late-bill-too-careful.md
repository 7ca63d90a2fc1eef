# `late bill` calls a whole list incomplete

**Open.** No fix has been tried.

**Found by** a tester of the fixes, a model.

**How it showed.** With one node down, `late bill` exited 3 for as long as it stayed down, once another node had been restarted on its own sound disk. It had billed every event.

**Cause.** A node that has started counts its list as incomplete until it has heard from every peer, since its disk might be new or old. With the dead node, two lists then count as missing. The rule came with the fix of family 10, and errs on the safe side.

**A way to fix it.** A node could store that it had heard from all peers, with the proof that its gates use to tell a sound disk from an old one.

**Test.** `system-tests/known-issues/late_bill_one_down_after_restart.py`, which is expected to fail.
