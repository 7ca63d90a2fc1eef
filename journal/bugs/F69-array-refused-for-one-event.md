# An array got 400 for one event's punctuation

**Found by** the tester of clients, a model.

**How it showed.** `"value": 1,}` in one event had the whole array refused, though its quotes and brackets were sound.

**Cause.** Any bad punctuation ended the scan.

**Fix.** The reader finds that event's end by quotes and brackets alone, and refuses only it. Two events that each lack a quote could pair up and look like one,
which would shift every later verdict, so a string that touches a word still gets 400.

**Test.** `CloudEventsTest.badPunctuationInsideSoundBracketsCostsOneEvent` and `twoEventsThatEachLackAQuoteAreNotTakenForOne`.
