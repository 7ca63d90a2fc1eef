# `late bill` exited 0 without having seen the whole list

**Found by** the reviewer of the finds' families, a model, by reading.

**How it showed.** It did not show on a cluster. A node that was silent for 3 s counted as empty, and the command only printed a note.

**Cause.** It asked again only for unknown verdicts. And a node that was cut off refused late events of which it had the only copy.

**Fix.** A late event gets `unknown` unless another node has answered for its copy, so one missing node hides nothing. A node that has yet to copy a missing keeper's
list counts as missing too. With two or more, the command asks again, and then exits 3, having billed what it saw.

**A wrong first try** exited 3 for any missing node. `BackfillTest` rightly bills with one node down.

**Left.** In a flood that both peers turn away, the verdict stands, or a large late request could never be answered. The peers fetch those events within 30 s. [W18](W18-late-list-drops-in-silence.md) ended that.

**Test.** `LateBillCommandTest`, and in `RefusalsTest` `aLateEventIsNotRefusedWhileNoOtherNodeCanKeepIt` and `aNodeWithANewDiskDoesNotStandInForOneThatIsDown`.
