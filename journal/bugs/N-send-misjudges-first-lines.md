# `send` refused sound events because of an input's first lines

**How it showed.** The same 39 layouts went to 0.4 and to the strict reader, as a file and through a pipe. These lost nothing silently, but were refused where 0.4 had sent them:

- A pipe of pages from `jq`, of which the first was `[]`. Every later line was "not valid JSON".
- JSON Lines after a line such as `[INFO] starting`, or whose first two lines were both broken, as by Python's `NaN`. All of the input was refused, though the manual says that a broken line costs no other.

**Cause.** Any whole line that began with a bracket decided for lines, and any broken one for a document.

**Fix.** A line without a value decides nothing. `[` begins a document only before `{`, `]` or the line's end. A first line with a flaw of its own is only a broken line if the next begins with a brace and no indent.

**Left.** A pipe that has given a whole event stays with lines, and says so at the first that is not one event. A first line that is cut just after `[{` still passes for a damaged array.

**Tests.** `EventFileTest`.
