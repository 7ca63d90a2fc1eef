# Open: `send -` bills a nested first line if the pipe pauses after it

**Found by** a tester, a model.

**How it shows.** A writer gives one whole event with no indent, cut out of another, and pauses. It counts. `send` later names the line, and exits 1.

**Why no fix is possible.** Up to the pause, the bytes are those of a quiet source's only event. Whatever `send` does then, it does for both. To wait would keep a sound event in memory until it is too late, or lose it in a kill.

**Test.** `EventFileTest.aNestedFirstLineIsNotSentInAPause`, which is expected to fail. `aPipesOnlyEventDoesNotWaitForAnother` asks the opposite of the same bytes.
