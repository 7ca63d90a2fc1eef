# The upgrade to 0.4 stopped a logical subscriber

**Found by** a tester of edges, a model.

**How it showed.** An operator gave a subscriber the five new tables, as the changelog said. It stopped at the sink's first transaction, since `feed` had three new columns too.

**Cause.** The step was written by hand, from memory of four upgrade scripts.

**Fix.** The changelog names the columns. And the sink compares the published columns before and after any upgrade, and prints the statements and tables that a subscriber needs, so no later step can leave one out.

| Other way | Why not |
| --- | --- |
| Refuse to upgrade a published schema without a flag | The sink cannot see whether a subscriber is ready, so it would refuse those who had prepared. A subscriber that has stopped loses nothing, and goes on once it has the columns. |
| Move the three columns to a table of their own | That stops every subscriber of 0.4 instead. |

**Test.** `PostgresSinkTest.anUpgradeOfPublishedTablesNamesAllThatASubscriberNeeds`.
