# A plan waited in shadow for events that were there

**How it showed.** A tester, a model, followed the invoice guide on a very busy machine. The plan stayed in shadow for over three minutes, and said that it needed "a shadow window with events". Every other window had some.

**Cause.** The guide started a JVM for each event, which took 10 s there, so each event came after its 5 s window had turned final. A shadow is compared once, at that moment. Real senders that always upload more than a window late meet the same wait.

**Fix.** The message and `docs/ramps.md` say that a shadow compares no late events. The guide pipes its loop into one `send`.

**Since then,** such a shadow [compares the late events](BK61-late-traffic-stays-in-shadow.md).

**Test.** `PlanTest.noStepIsTakenUntilRowsAreCompared`.
