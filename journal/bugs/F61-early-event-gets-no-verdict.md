# With one fast clock, an early event got no verdict

**Found by** the tester of clients, a model.

**How it showed.** A leader whose clock was a day fast answered `unknown` to events that were two hours early, for good, so `send` never got past them.

**Cause.** Its guess at real time was never earlier than its own clock.

**Fix.** `RealTimeBound` passes over the node's clock once control has contradicted it for 3 s without noticing a jump. Doing so at once would have refused present
events in the moment after all clocks had rightly been set forward.

**Test.** `RealTimeBoundTest.aFastClockIsPassedOverOnlyWhileControlKeepsContradictingIt`.
