# Open: a listing walks over all billed late events

**Found by** the author of [the earlier fix](L-billed-list-times-out.md), a model.

**How it showed.** With millions of billed events, a listing without `allow_empty` times out.

**Cause.** Billed events stay in the list's files, and one call reads on until it has an unbilled one.

**Fix.** None yet, and none was tried. The lead is to drop files that are wholly billed.

**Cost.** None.

**Test.** `RefusalsTest.aListThatIsWhollyBilledIsReadInOneStep`, which is expected to fail. It counts the steps of the walk, and does not time it.
