# A follower's logs filled its disk, and it could not start again

Found by the check of the promises, a model.

**How it showed.** With a smaller disk than its leaders, a node took entries to the last byte, and exited at every start.

**Cause.** Only leaders looked at the free space.

**Fix.** A follower that its group can do without takes no more events once half of the reserve is gone, and nothing at a sixteenth. It stays up, `status` says so, and it catches up when there is room, or from a snapshot once the leader has trimmed.

**Wrong turns.** The first fix let two small followers of a large leader both refuse. Nothing was committed, not even the ticks that lead to a trim, so the group never recovered. A tester, a model, found that. Now each answer tells the leader whether that disk is into its reserve, and the leader refuses events unless some follower has room. The same tester found that the floor of a sixteenth, which is 128 MiB on most disks, froze a cluster whose disks another program had filled that far: ticks and `retention` were refused too. Now the leader says when it needs a follower that is low, and that one goes on to its last 32 MiB with events, and 4 MiB with all else, as control always does.

**Cost.** A follower looks at the free space up to ten times a second. While it is stopped, its group has two copies. A leader's request and a follower's answer each have one more byte.

**Test.** `HeadroomTest`.
