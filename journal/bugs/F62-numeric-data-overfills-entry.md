# Numeric `data` overfilled a log entry, and a healthy cluster answered 503

**Found by** the tester of the data path, a model.

**How it showed.** 18,000 events with 52 counters, nearly all 0 and a few of 17 digits, got `unknown` at attempt after attempt.

**Cause.** A number was reckoned at 2 bytes, but a column is as wide as its widest number. The entry passed the log's 4 MiB, and was refused.

**Fix.** Whether another run fits is now decided by the most that the columns can take. Their present width would not do, since one later number widens all earlier rows.
A batch still counts as full by the usual size, so ordinary batches are no smaller.

**Test.** `AdmissionTest.aFewWideNumbersInManyFieldsDoNotOverfillAnEntry`.
