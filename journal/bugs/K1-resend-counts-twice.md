# A resend with a new time counted twice after a disk was briefly low

**Found by** the authors, who wrote it down as a limit; the tester of known bugs, a model, showed how little it takes.

**How it showed.** Another program's file left one disk low for 15 s. That replica forgot a whole day of identities, though they took almost no room. Once it led, a resend with a new time was accepted.

**Cause.** The room for identities followed the free space at once, down to nothing.

**Fix.** The room is the most that there has been in the last five minutes, and never under a 500th of the disk. So a passing shortage can delay events, but costs no identity.

**A gap in the first try.** A node that restarted during the shortage forgot at once, as the tester of this fix, a model, showed. A start now counts as ample room.

**Left, and not yet tried.** An identity that has left memory is found on disk only by its first time, so a resend with a new time still counts again.
Each replica still forgets by its own room, so one whose shortage lasts shortens the memory of any log that it comes to lead.
`system-tests/known-issues/resend_with_new_time_counts_twice.py` shows the first, and is expected to fail.

**Test.** `IdentityRoomTest.aDiskThatIsLowForAWhileCostsNoIdentityAndOneThatStaysLowCostsOnlyWhatHelps`.
