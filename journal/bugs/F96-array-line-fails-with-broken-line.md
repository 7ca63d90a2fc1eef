# In JSON Lines, a broken line had another line's array refused

**Found by** the tester of leads in the core, a model.

**How it showed.** A line with an array of two events counted, until another line was cut short.

**Cause.** Once any line was broken, each line had to be exactly one event.

**Fix.** Each line is first read as a whole body would be.

**Test.** `CloudEventsTest.aBrokenLineDoesNotAffectALineWithAnArray`.
