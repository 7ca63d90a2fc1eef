# `send` billed an event that was nested on a line of its own

**Found by** a tester, a model.

**How it showed.** A file of many-line events had lost its start. Each held a whole CloudEvent in `data`, on one line, and `send` billed those.

**Cause.** After a broken first line the file passed for JSON Lines, where [a line that is all JSON is sent](../sending-damaged-files.md).

**Fix.** In JSON, a nested value is followed by a comma or a closing bracket. So a whole line after a broken one waits for the next line, and is refused if that begins so (`NestedLines`).
A file's first line is doubted too, since `split` cuts at line ends. There the third line decides, because the second may only have lost its start.
A first line such as `[null,` now begins a document, since Jackson finds nothing wrong with it but its end.

**Not chosen.** Refusing every file whose first line is broken: `tail -c` of a day's events would send none.

**Cost.** On a pipe, the event after a broken line waits for the next line. A sound line between two broken ones can be refused, by its number.

**A pipe's first line** was at first still sent at once, since it may be the last for long, so `tail -n +2 events.json | switchyard send -` billed a nested event. It is now doubted like a file's,
unless the pipe holds nothing more and the line has no indent. That needs no timer. Always waiting for a second line would keep a quiet source's only event until it is too late.

**What no reader can tell.** If a writer gives just that nested line, with no indent, and then pauses, the line counts. Up to the pause its bytes are those of one sound event, which HTTP would accept too.
A timer would only move the edge. So it is a rule in the manual. Once the next line shows what it was, `send` names the line, says that it was sent, and exits 1.

**Tests.** `EventFileTest.anEventInsideAnotherIsNotGivenOutWhereverTheFilesStartIsCut` and the tests after it.
