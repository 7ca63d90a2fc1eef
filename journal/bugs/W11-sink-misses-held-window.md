# A window was in neither the sink's view nor `missed`

**Found by** a tester of invoices, a model.

**How it showed.** A stuck job kept a window of 100 events pending during a pass of the sink. It sealed and expired before the next pass, and PostgreSQL had no trace of it.

**Cause.** After a pass, the sink noted that it had every window that was *due* to seal. An earlier fix looked for unsealed rows behind that mark, but a pending window has no row.

**Fix.** The mark goes by `Era.sealedThroughS`, which is what the ledger had sealed before the pass read its feed.

**The same kind,** totals that are not to be trusted and that `missed` did not list:

| Case | Now |
| --- | --- |
| A lost cluster gave a window as final and never sealed it. Its late events, and those that the restored cluster took, are missing. | listed as `unsealed` |
| A restatement or a recompute of backfills was abandoned, or a restore lost backfills. | listed as `uncorrected`, until a restatement puts it right |

Both stay in the view that is now `known_totals`, while [`adjusted_totals` refuses them](N-view-invoices-missed-windows.md). PostgreSQL may have the only copy of the first, and [taking it out was a bug](N-expiry-takes-old-copy-out-of-view.md). The second often concerns one bucket, which SQL cannot work out from a tenant's name,
so hiding it would take every other tenant's right total away.

**Cost.** Format 7, which changes only the view. One stuck version holds the mark back for all, so `missed` may list empty windows too. A window that 0.4's sink missed in this way cannot be found afterwards, but by comparing with a larger size.

**Tests.** In `PostgresSinkTest`: `aWindowThatWasHeldUpAtOnePassAndHasExpiredByTheNextIsMissed`, `theOldClustersUnsealedCopyOfAnIncompleteWindowIsMarkedAndOutlastsExpiry` and `aRestatementThatFailsHalfWayIsNotCopiedUntilItIsAbandoned`.
