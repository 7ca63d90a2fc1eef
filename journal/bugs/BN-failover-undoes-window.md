# After a failover, the sink deleted windows that it was told to keep

**Found by** a model that tested the sink's fixes, from a lead of their author.

**How it showed.** PostgreSQL failed over to a standby from before a change of `--window`. The sink went on with the old choice, said nothing, and pruned by it.

**Cause.** On connecting again, `PostgresSink.open` took whatever choice the schema had. Behind a pooler, it had come to connect again at a failover too.

**Fix.** A sink that was given `--window` exits if the schema has another one, as it does while connected. Its next start makes the choice again.

**Cost.** It cannot tell a lost choice from a later sink's, so it does not put its own back by itself.

**Test.** `PeriodTotalsTest.aFailoverNeverBringsAnEarlierChoiceOfWindowsBack`.
