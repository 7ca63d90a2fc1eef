# A period is refused though its expired restored windows were empty

**Open. Found by** the tester of moves and the sink, a model.

**How it showed.** A backup with no unsealed window was restored without `--nothing-lost`. Once the small windows expired, `usage` went from 101 to 410, though the total would have been the same.

**Cause.** [The refusal](N-expiry-shrinks-disaster-invoice.md) asks `WindowMaker.inheritedAnyOf`, which knows that an earlier cluster sealed the parts, but not whether they had rows. It stays, since it replaced a wrong total.

**Why it is open.** No fix was built. The backup's `History.unsealed` is 0, but a restore does not keep that. Keeping it with the era changes the ledger's format and what a logged restore does, so it needs a versioned rule. A mistake there would bring back the smaller invoice.

**Test.** `system-tests/known-issues/empty_restored_windows_refuse_period.py` is expected to fail.
