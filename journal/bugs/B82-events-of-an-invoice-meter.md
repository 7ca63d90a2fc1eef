# `events --meter` with the invoice's meter printed nothing

**Found by** a tester of release 0.5, a model.

**How it showed.** The meter `bytes` had billed three events of type `http`. The command printed nothing and exited 0.

**Cause.** The option meant the events' type.

**Fix.** The command also lists the types on which a version's present build defines that meter, and says when nothing matched. What a jar makes of a type cannot be known, so there it can only say that.

**Test.** `EventsCommandTest`.
