# `send` refused a sound event before one with an odd first name

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** In `[{A}, {", ": ":", ...}]` on one line, A was refused with "the event has a } too many". Release 0.3.0 billed both.

**Cause.** [An earlier fix](N-send-bills-half-in-any-layout.md) took the next event's first quote for the end of a string of A. The text after it then read as more members.

**Fix.** That guess is dropped if a whole event follows the object.

**Test.** `DamagedEventsTest.aSoundEventIsSentWhateverTheFirstNameOfTheNext`.
