# A restore dropped events whose ids had been used before

**Found by** a tester of release 0.5.0, a model.

**How it showed.** Ids were used again after `--remember`, and rightly counted again: 1,010. After a restore the large window had 10, with no warning.

**Cause.** Archived events were looked up among all identities, which is what made a restore safe to repeat.

**Fix.** Each is logged at its own tick, so it is a repeat only if the log took its identity at that tick (`TickIdentities`). A run names its tick and is taken at no other, so a copy that was held up adds nothing.

**Cost.** Until a restore ends, each replica keeps one second's identities on the heap.

**Test.** `AdmissionTest.anArchivedEventIsADuplicateOnlyAtItsOwnTickWhoeverLeads`.
