# `send` billed half an event in yet another layout

**Found by** the tester of `send` and certificates, a model.

**How it showed.** An event had members on its first line, a stray `}` inside `data`, and its last `}` on a line of its own. It counted with no amount, the mended event was a duplicate, and 500 was billed as 0.

**Cause.** [Earlier fixes](N-send-bills-half-a-line.md) let an object's layout decide for how many lines its end was in doubt.

**Fix.** In every layout, an object is no event if the text beside it reads as more of the same object.

- `DoubtfulEnd` reads on until the next event begins. A `}` or more members refuse the object, also after the rest of a number or a string. Members that repeat the object's own are the next event's. Names that a stray brace may have let out of `data` do not count for that.
- `DoubtfulStart` refuses an object that begins among a broken one's members, unless it repeats them as another event would. That is the second half after a stray `{`, or a `data` that lost its `}`. The property test found the latter.
- A pipe is read like a file until it has been quiet for 200 ms, or for 5 s if the event looks unfinished. So where a read happens to end changes nothing.

**What no reader can tell.** A half that a pipe leaves standing for that long is sent. So is a whole CloudEvent inside a broken event's data, if it stands where the next event could.

**Cost.** The last event on a quiet pipe waits 200 ms. A whole event is refused, by its line, if the next line is a lone `}`, or if the cut line before it could be its own first half.

**Test.** `DamagedEventsTest` puts in or takes out one character at each place of seeded layouts. `EventFileTest.aFlawInJsonOfManyLinesKeepsAllOfItBackAndIsNamed` has the tester's case, and `aPipeGivesOutALineWhenItHasEndedAndNeverBefore` the pipe's.
