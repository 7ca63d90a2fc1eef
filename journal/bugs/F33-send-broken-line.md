# In `send`, one broken line of an indented file cost every later event

Found by the tester of clients, a model.

**How it showed.** An indented array of 1,000 events lacked one `}`. Nine were billed, and the report spoke of two refusals.

**Cause.** Only a `{` in the first column could end an unfinished object.

**Fix.** `EventSplitter` notes the first later line at which an event could begin. Once the object proves broken (a `{` where no
value can stand, a line's end in a string, invalid JSON at its end, the size limit, the input's end), it goes back there. So it
guesses nothing, and a valid event with a `{` in the first column of its second line is now taken.

That missed files in which an event begins on the line where the last one ends, as in Jackson's `}, {`. A second tester, a model, lost 97 of 99 events so. An object
after a line's closing brackets is now such a place too, unless it is indented deeper than the broken one began.

**Other ways.** Cutting at once by indentation would have broken valid files that 0.3.0 takes.

**Cost.** After a line that is cut where a value is due, a live pipe's next event waits for the one after it.

**Test.** `EventFileTest.aLineCutAtAnyPointCostsNoOtherLineItsEvent`. Other JSON with a flaw is [now refused whole](../sending-damaged-files.md).
