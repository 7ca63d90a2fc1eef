# A listing walked over all billed late events

**Found by** the author of [the earlier fix](L-billed-list-times-out.md), a model.

**How it showed.** With millions of billed events, a listing without `allow_empty` timed out.

**Cause.** Billed events stayed in the list's files, and one call read on until it had an unbilled one.

**Fix.** Each replica drops its oldest files once they are wholly billed. One unbilled event keeps all later files, so the index also marks billed events, and a listing passes over them unread.

Files now go before a snapshot has them. A replay or such a snapshot would have counted their billed events as `dropped`, so both carry the count of the lost ones.

**Cost.** The marks are in memory. If one unbilled event keeps millions of billed ones, the first listing under a new leader still walks over them once.

**Test.** `RefusalsTest.aListThatIsWhollyBilledIsReadInOneStep` and `ReplicaListsTest`.
