# Dead letters expired unseen

**Found by** a model, reading the manual.

**How it showed.** The topic got the brokers' retention, by default a week, after the source had committed the records' offsets.

**Cause.** The source set only `cleanup.policy`.

**Fix.** It makes the topic with no limit of time or size. At each start it lifts the limits that an existing topic has only from the brokers' defaults. Without the right to, it warns and goes on, since stopping would make every later event late.

**Cost.** The topic grows until an operator trims it.

**Test.** `KafkaRecoveryTest.deadLettersExpireOnlyIfTheirOwnTopicSaysSo`.
