# A later repeat wins when an identity's first event is refused

**Found by** the tester of the client's order, a model.

**How it showed.** A thread sends an id too late, and then on time with three different values, without waiting for verdicts. With 72 such threads, a later value counted for 2,301 of 161,490 ids. Each id counted once.

**Cause.** In `Repeats`, repeats wait for the first event but not for each other, which is enough only if the first counts.

**Tries.** Each repeat was made to wait for the one before. A producer that keeps repeating an id then gets one round trip for each call, and two cases of `RepeatsTest` failed.
Ordering the repeats only after a refusal would avoid that, but must also hold back those that come later.

**Fix.** Both at once. Each repeat waits for the one before it, but only until any event with that identity has counted, since the rest are then duplicates in any order. A `Contest` holds that line and that flag.
Later repeats join its end. It is reached through the chunks' turns, so it lasts through a split.

**Cost.** One round trip for each refused repeat. An identity that is not repeated with other content makes no contest, and costs nothing more.

**Test.** `RepeatsTest.afterARefusalTheRepeatsLeaveOneAtATimeUntilOneCounts`, and a seeded one in which the leader judges chunks in any order. The old code failed that at its first seed.
