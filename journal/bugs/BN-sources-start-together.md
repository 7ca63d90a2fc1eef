# Open: sources of a cluster and its copy that start together divide a topic

**Found by** a tester of later fixes, a model.

**How it showed.** With a `client.id` in both configurations, 60 of 110 events were billed, with no lag and no warning.

**Cause.** `GroupOwner.refuseUnnamedMembers` runs only before a source joins, when the group is empty. Each then checks only its own partitions' offsets.

**Fix.** None yet, and none was tried. The lead is to check all of the topics' offsets from time to time.

**Test.** Only the script `later-fixes-2/sources_start_together.py`.
