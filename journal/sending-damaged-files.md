# `send` salvages nothing

**The problem.** An event's first sending wins. So if `send` takes a part of a damaged event for a whole one, it bills too little, and the mended event is a duplicate.
Release 0.4 cut its input by quotes and brackets, and then guessed from indents and members' names whether an object was all of its event. On a pipe it gave up after 200 ms or 5 s.
Five bugs came of that (`bugs/N-send-*`), and two stayed in the README: a part that was billed, and a sound event that was refused for its neighbour.

| Option | Result |
| --- | --- |
| More rules | Each had been added for one layout, and `{"data":…,}{"id":…}` has two readings whatever the rules. |
| JSON Lines only | The least code, but arrays and `jq`'s output were promised. |
| Parse each value of many lines by itself, and send it at once | If the line `"data": {` is lost, the event closes early and is valid. Only the next line shows it. |
| Parse the whole input first, always | One cut line would keep back a day's events, and a live pipe would send nothing. |
| **A line by itself, and anything else as a whole** | Chosen. Jackson decides what is JSON, and no timer is left. |

**How.** `EventFile` gives out a line if all of it parses. At the first line that opens a value and does not parse, it tries the rest of the input as a `Document`, copying it to a temporary file.
If that has a flaw, one choice is left: was it a cut line among lines, or a damaged document? The next line decides. It is tried only once, so no input takes quadratic time.
On a pipe that has given whole lines it is not tried, since that pipe may never end, but for an array too long to hold.

**A wrong first try.** After one whole line, the input was taken for lines for good. `DamagedEventsTest` found a file whose later events had many lines, in which a stray brace made a last line whole.
Now two unfinished lines that fit together mean a document there too. That test passes its 400 layouts with its assertions unchanged.

**What it costs.** One flaw in an array keeps all of it back, where 0.4 sent the other events. The message names the line, and nothing is billed wrongly. The copy needs room.
A pipe's event waits for its line feed.

**What no reader can tell.** Among lines, a line that is a valid event is sent. If damage leaves such a line, by a changed digit or by a line feed and a brace together, it counts as it reads.

**Tests.** `EventFileTest`, `DamagedEventsTest`.

**Speed.** Two million events of 217 bytes, into three local nodes on a busy machine, one run each: as lines 5.6 s, where 0.4 took 5.8; as an array 8.5 s, where 0.4 took 5.4. The array was parsed twice, and each event read back with a call of its own.
The check now notes where each event lies, and the copy is read straight through. For a million events, the reading thread's CPU time fell from 2.2 to 2.9 s to 0.8 to 1.2 s (four runs each), as for lines. The check's 0.7 s still come before the first event is sent.
A `Spool` keeps up to 256 KiB in memory, so a small input needs no temporary folder; with two files for each case, `DamagedEventsTest` passed 5 minutes, and it now takes 21 s. Commons IO's `DeferredFileOutputStream` would leave its file behind after a kill.
