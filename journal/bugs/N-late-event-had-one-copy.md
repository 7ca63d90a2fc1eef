# A late event was refused although only one node had it

**Found by** a tester of the fixes, a model.

**How it showed.** One node was down, and the disk of another's late list stalled. That one refused events which only the third had. With the third down and the others back, `late bill` billed none of them, and exited 0.

**Cause.** A node waited 200 ms for its own write, and then counted it as done, even if it had failed. That was hidden while [any restarted node counted as missing](N-late-bill-too-careful.md).

**Fix.** A late event gets `unknown` unless this node and one peer have written it, or two peers have. A peer whose store had failed used to count as one that was only busy, and no longer does.

**Cost.** With one node down and another unable to write its list, late events get no verdict. The exception for [a flood](family-10-late-bill-incomplete.md) stays, but now needs the node's own write.

**Test.** `RefusalsTest.aNodeThatCannotWriteALateEventRefusesItOnlyIfTwoOthersHaveIt` and `aPeerThatCannotWriteALateEventDoesNotCountAsItsSecondNode`.
