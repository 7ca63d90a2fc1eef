# A resend with a new time counted twice after a disk was briefly low

**Found by** the authors, who wrote it down as a limit; the tester of known bugs, a model, showed how little it takes.

**How it showed.** Another program's file left one disk low for 15 s. That replica forgot a whole day of identities, though they took almost no room. Once it led, a resend with a new time was accepted.

**Cause.** The room for identities followed the free space at once, down to nothing.

**Fix.** The room is the most that there has been in the last five minutes, and never under a 500th of the disk. So a passing shortage can delay events, but costs no identity.

**A gap in the first try.** A node that restarted during the shortage forgot at once, as the tester of this fix, a model, showed. A start now counts as ample room.

**Two more causes.** An identity that had left memory was found on disk only by its first time, and a replica whose shortage lasted shortened the memory of any log that it led.
Now every event is searched for on disk as far as the cores allow, and leaders leave a node that remembers far less ([the design and its figures](../new-time.md)).

**Cost.** Nothing while all identities are in memory. After that, about 3 µs an event for each volume on disk, up to half of the cores.

**Left.** At high rates the search could not reach all that was on disk. [Release 0.5 replaced all of this](R1-resend-with-a-new-time.md), with the tests below.

**Tests.** `LongMemoryTest.whatHasLeftMemoryIsFoundAlsoAfterARestartAndFromASnapshot`. The others went with their rules, since [no identity is given up for room](R1-resend-with-a-new-time.md) any more.
