# `retire` repriced backfills that were confirmed before it

**Found by** a tester of release 0.5, a model.

**How it showed.** A version retired while it computed them, and the base billed the rest: 1,700 for 1,600. A guard's base could retire too, and leave a backfill unchecked.

**Cause.** Control never asked the logs what waited.

**Fix.** It asks each log before `retire`, as a backup does. It refuses while a backfill may need the version as an owner or as a guard's base.

**Cost.** `retire` may take 2 s longer, and is refused while a log has no leader.

**Test.** `RetirementTest`.
