# With `latest`, an empty topic of bookmarks skipped a forgotten group's backlog

**Found by** a tester of the connectors, a model.

**How it showed.** A source that was given the rights it asked for billed 50 of 250.

**Cause.** It took the topic that it had just made for proof of a new group.

**Fix.** It refuses to skip if the dead letters' topic exists and the bookmarks' does not.

**Cost.** Whoever makes the dead letters' topic for a new group with `latest` must make the bookmarks' too.

**Test.** `KafkaGroupTest`.
