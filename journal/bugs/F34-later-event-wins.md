# Of two events with one identity in one request, the later one won

**Found by** the tester of clients, a model.

**How it showed.** A large request or file had `x` with the value 1, thousands of resends, and `x` with 1000. The sum was 1000.

**Cause.** The router cuts a log's events into chunks and sends them together. The leader put the first chunk aside to search the disk, and judged the second meanwhile.
A chunk that was sent again could be overtaken in the same way.

**Fix.** `Repeats` knows the identities in a log's unanswered chunks. An event that repeats one with another content waits for that chunk's verdicts, and gets none
if that chunk is given up. A Java client does this across all its calls. A gateway does it only for a request that it has had to cut.

Keeping the leader's order was the other way. It would have made every sender wait behind one search, and left resent chunks free to be overtaken.

**A wrong first try.** The whole chunk waited, and later repeats waited for it in turn. The tester of these fixes, a model, showed that one producer which
reuses an id then lets only one chunk through for each round trip, for every tenant of the log. Now only the repeats wait, and only for the first.
If that one is refused, the repeats have no order among themselves.

**Cost.** A Java client hashes each event twice more, and holds about 40 bytes more for each that is on its way.

**Test.** `RepeatsTest`.
