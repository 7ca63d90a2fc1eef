# A large request of late events got 503 at every resend

**Found by** the late list's author, a model, by reasoning; confirmed by the tester of moves, a model.

**How it showed.** 15 MiB of late events went to an idle cluster of 24 logs. Each of 8 whole resends had 1,300 to 2,200 of its 14,000 events `unknown`. A sender that looks only at the HTTP status never got past it.

**Cause.** A node leaves [at most 4 MiB of copies unanswered](W18-late-list-drops-in-silence.md), and each resend began by copying the same events again.

**Fix.** For two minutes a node remembers the SHA-256 of each run of late events that two nodes have, and answers it again without a copy. So each resend gets further.

**Not chosen.** A higher limit, which had stalled present events in a flood. Any limit or queue also leaves a slow disk with the same loop.

**Cost.** One hash of the late events. It relies on a resend being cut into the same runs, which holds unless other late events share them.

**Test.** `RefusalsTest.aRequestWithMoreLateEventsThanAreCopiedAtOnceIsAnsweredAfterSomeWholeResends`.
