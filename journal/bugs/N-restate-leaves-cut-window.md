# A restatement of part of an hour never reached the hour's invoice

**Found by** the tester of invoices, a model.

**How it showed.** `restate` of two small windows exited 0 with a warning. The export of the large window around them said 1,000 where 1 was right.

**Cause.** `restate` takes the windows that lie wholly in its span, and an invoice takes the largest that fit its period.

**Fix.** A span that cuts a window is refused, also in a dry run. The refusal names the wider span, why that cannot be restated yet if so, and the narrower one.
Two cuts leave invoices right, and stay allowed: of a window that the same build owns alone and has recomputed, and of an incomplete one that invoices read from smaller ones.

**Cost.** Minutes of an open hour wait for the hour to seal, unless it was recomputed. If the log no longer holds the start of the largest window, none of that window can be restated.

**Other ways.** Widening by itself would bill events outside the span with another job. Allowing a cut when the window's header names only that build is unsafe: a build that dropped every event is not named.
[The earlier bug](N-restates-meet-inside-a-window.md) has two more.

**Test.** `RestateBoundsTest`, and `RestateTest.restatingRecordsTheDifferenceOnceAndLeavesTheSealedReply`.
