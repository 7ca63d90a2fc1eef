# A follower's logs filled its disk, and it could not start again

Found by the check of the promises, a model.

**How it showed.** With a smaller disk than its leaders, a node took entries to the last byte, and exited at every start.

**Cause.** Only leaders looked at the free space.

**Fix.** A follower takes no more events once half of the reserve is gone, and nothing at a sixteenth. It stays up, `status` says so, and it catches up when there is room, or from a snapshot once the leader has trimmed.

**Cost.** A follower looks at the free space up to ten times a second. While it is stopped, its group has two copies.

**Test.** `HeadroomTest`.
