# Another application's topic crashed the Kafka source

**How it showed.** A topic named `*.bookmarks` held a record whose value was the text `null`. Every new group on those brokers ended with a `NullPointerException`.

**Cause.** A group without offsets looks in all such topics, and passes over one that does not parse. But Jackson parses `null`, to null.

**Fix.** A key or value of `null` is no bookmark.

**Test.** `KafkaRecoveryTest.anotherApplicationsBookmarksAreIgnored`.
