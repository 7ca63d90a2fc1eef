# One cut reply ended a restore

**Found by** a tester of stores in the field, a model.

**How it showed.** `restore` exited 3 with "Unable to unmarshall response", after one try.

**Cause.** AWS's client does not retry a failure inside a body.

**Fix.** `S3Store` marks a broken object or listing as worth another try.

**Cost.** None.

**Test.** `S3FaultsTest`.
