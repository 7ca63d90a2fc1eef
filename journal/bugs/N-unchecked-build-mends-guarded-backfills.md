# The candidate's unchecked build restated a guarded window's backfills

**Found by** a tester of guards, a model.

**How it showed.** A guarded candidate's window had a backfill, and was recomputed. Once it had sealed, the backfill was billed 1,000 for 1, by a bad build of the candidate:

- if the base was retired just as the window sealed;
- for a meter of `--expect-diff`, if the window had the base's code, and both versions were patched later.

**Cause.** `retire` knew only of unsealed windows, but [stale backfills](F79-recompute-leaves-backfills.md) are restated after the seal. With no base, the candidate took them.
And a patched version kept its claim only if it was the base of that moment, which the guard's base need not be.

**Fix.** The ledger's summary lists the stale backfills, and `retire` refuses any version that is to compute some. The candidate never stands in for a retired base.
A window that got its guard's rows or its base's code has the base compute all meters, whatever patches or waivers follow. Only a candidate that still runs the recompute's build keeps those of `--expect-diff`.

**Cost.** `retire` is refused for a second or two longer, or until `restate --abandon` if the backfills cannot be computed.
If an earlier build let such a base retire, `status` says so, and the window's invoices wait for a `restate`.

**Tests.** `CommandsTest.aGuardsBaseDoesNotRetireUntilItHasRestatedItsWindowsBackfills` and `FenceTest.theCandidateNeverStandsInForABaseThatIsPatchedOrRetired`.
