# The sink skipped the windows of a cluster that was founded again

**Found by** a tester of clients and connectors, a model.

**How it showed.** All disks were lost, and the cluster was founded again from its charter. `sink postgres --once` exited 0 with 202 in the view, where 707 was right.

**Cause.** The schema knew its cluster by the charter's id, and positions had begun again at 0. The same fault in `backup` had been fixed alone.

**Fix.** The schema also stores the cluster's first tick. Another founding is refused, unless it was restored, when it takes the schema over as any restored cluster does. A following sink looks at every pass. A schema of 0.3.0 adopts the founding that it first meets.

**Test.** `PostgresSinkTest.aSchemaOfAnEarlierFoundingFromTheSameCharterIsRefused`.
