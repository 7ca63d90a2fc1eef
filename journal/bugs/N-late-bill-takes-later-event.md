# `late bill` billed the later of two events with one identity

**Found by** a tester of clients and connectors, a model.

**How it showed.** One request had 100 and then 999 under one identity, both too late. `late bill` billed 999, where a backfill bills 100.

**Cause.** The late list kept an identity's newest refusal.

**Fix.** It keeps the first, in a store and between nodes. Two that different nodes refused in the same second have no order, and either may be billed. One that may have counted gives way to one that has not: a tester of the fix, a model, showed that it otherwise hid a corrected resend for good.

**Cost.** One look-up for each late event, behind a Bloom filter.

**Not changed.** The same tester saw an identity stay listed after its resend with a new time was accepted. An entry says what was true of its refusal, and `late bill` finds such an event to be a duplicate. Taking it off at once would cost a look-up in the list for every accepted event.

**Test.** `RefusalStoreTest.ofTwoLateEventsWithOneIdentityTheFirstStays`.
