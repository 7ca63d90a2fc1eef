# `send -` held the event after a broken line

**Found by** a tester of release 0.5, a model.

**How it showed.** On a quiet pipe it grew too late, and at a SIGTERM it was in no total and no list: 2 for 1,002.

**Cause.** A whole line after a broken one may be a value inside it, so it waited for the next line to tell.

**Fix.** At a pause it is sent, unless it is indented or the broken line ends in `:`, `[` or `,`. Then it still waits, and the command says so at once. Sending that one too would bill a part of a damaged event.

**Test.** `EventFileTest.norDoesTheEventAfterALineThatAwaitsNoValue`.
