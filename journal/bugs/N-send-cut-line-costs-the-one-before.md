# A line that had lost its start cost `send` the event before it

Found by the tester of clients and connectors, a model.

**How it showed.** In an array, a line was cut inside its `data`. The sound event before it was refused, and listed, with "a } too many".

**Cause.** Any members after an object and a comma were taken for its rest.

**Fix.** [Reading on to the next event](N-send-bills-half-in-any-layout.md) fixed this case too.

**What remained in 0.4.** A line that is left with only whole members after `specversion`, such as `"type":"m"}`, still costs the event before it if that has
those names after its `data`. It reads as the rest of an event with a stray `}`, as the manual says. Of 192 cuts of an event with sorted names, 10 did so.
A narrower rule is possible, and was not tried: the event is listed by its line, while a mistake would bill half of one.

In 0.5 [the guessing is gone](../sending-damaged-files.md): a line is judged alone, and a damaged array is refused whole.

**Test.** `EventFileTest.aLineWithOnlyItsLastMembersDoesNotCostTheEventBeforeIt`.
