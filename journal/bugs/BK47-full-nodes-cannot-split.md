# Nodes that are two thirds full of identities cannot split their logs

**Found by** a model that read the project's records.

**Open.** No fix was tried in 0.6.

[The first record](added-nodes-made-no-room.md) has the case and its cause. New events get 429, and nothing is lost. A fix needs a split whose new log asks its parent, in place of inheriting all identities.

**Test,** expected to fail: `RememberTest.addedNodesMakeRoomForLogsThatHaveOutgrownFour`.
