# One lost reply opened the gate of a log that was not pieced together

**Found by** a model, reading [the fix before it](BN-cut-logs-elect-before-they-are-pieced.md).

**How it showed.** With each replica's first call for a peer's remains made to fail, the cut logs elected a leader without all entries.

**Cause.** `Refiller.run` counted that peer as tried.

**Fix.** A peer that gives no reply, or cannot be reached, is asked again.

**Test.** `RefillTest.theOnlyTwoCopiesAreDamagedAndAPowerCutTakesTheirMarks`, with lost replies.
