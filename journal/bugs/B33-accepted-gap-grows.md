# `--accept-gap` passed over more than was named

**Found by** a tester of release 0.5, a model.

**How it showed.** The source named offsets 50 to 249. While the operator sent those again, Kafka deleted through 549. With the printed option the source went on, and 300 of 600 events were billed.

**Cause.** A gap's name had only its start, on purpose, since retention keeps moving the end.

**Fix.** The name has both ends, as in `usage-0@50-249`, so a gap that has grown stops the source again. There is no open-ended form: brokers delete whole segments every five minutes by default, so a prompt restart wins. The manual now says to restart first and resend afterwards.

**Cost.** A name in the form of 0.5 allows nothing. The source stops and prints the new one.

**Test.** `KafkaRecoveryTest.aGapThatHasGrownSinceItWasNamedStopsTheSourceAgain`.
