# `send` billed the first half of a line with a stray brace

**Found by** a tester of clients and connectors, a model.

**How it showed.** A `}` stood before `data`. The line was listed as refused, but its first half had counted with no amount, so the mended line was a duplicate and 500 was billed as 0.

**Cause.** The splitter ends an event where its braces balance, and that half was a valid event.

**Earlier fixes.** An object was refused if a member or another `}` followed, and its layout decided how many lines that doubt lasted. Refusing on any trailing text was rejected, since `[event, 5]` must keep its event. A first try waited only if more input was ready, and the test that feeds single bytes showed that the result then depended on timing.

A second try doubted every end of an object that spans lines. A tester of the fix, a model, showed that a wrapped event then waited on a quiet pipe until it was too late, and that an event which had lost its `{` cost the one before it.

A third try looked for the next member's name anywhere in the event's text, and ended the doubt with the line inside an array. A tester of clients, a model, had the half billed again for a meter named `data`, and for an array of wrapped events. Now the names of both sides' own members are compared, as the JSON parser reads them. On a pipe, an event that has its data is sent at the end of its line, as the same tester showed that one with a comma after it otherwise waited until it was too late, so a brace just before a wrapped extension can go unnoticed there until the next line is refused.

A tester of that fix, a model, found three more wrapped layouts that billed the half: a value on the line after its name, `}}` in the first column, and commas first. Those are refused now, the last only in a file. A line that closes two braces is the next event's end, and spoils nothing.

**Fix.** Yet another layout billed the half, so [the rule no longer looks at layout](N-send-bills-half-in-any-layout.md).

**Test.** `EventFileTest.noPartOfALineIsGivenOutUnlessAllOfItIsJson`, since [nothing is salvaged any more](../sending-damaged-files.md).
