# After an upgrade, `late` and `late bill` failed for good

**Found by** the tester of the operator's tools, a model.

**How it showed.** With one event that 0.1 or 0.2 had refused as too late, `GET /v1/late-events` answered 503 under 0.3, and nothing could be billed.

**Cause.** The store read the old value's frame, but handed its event to today's reader, and events had since gained a head. The test of that
path built its "old" value with today's writer, so it could not see that.

**Fix.** `StoredRefusal` converts the event as it reads it. Nothing is rewritten, and keys are unchanged.

**Test.** `RefusalStoreTest.theListOfAnEarlierReleaseOpensWhole` opens folders that each of the three releases wrote itself. It replaces the test above.
The tester's script expects 20 events to be billed and now gets 21: the old entry had never counted, and is billed too.
