# A standby backfilled what the old cluster had counted

**Found by** the tester of moves, a model.

**How it showed.** A cluster awaited its restore while the old one ran on, sealed 100 events, and was lost. The sink had copied them. After the restore the sender backfilled everything, and got `adjusted`.
PostgreSQL had 200, and `missed` did not list the window.

**Cause.** [The fix for standbys](W8-standby-calls-lost-windows-empty.md) moved the start of complete windows from the founding to the restore. The latest time that an earlier cluster may have counted was worked out apart, on each node, and stayed at the founding.

**Fix.** The ledger gives that time, from the same rule. Until it has, any late event may have counted. Nodes now ask at each tick until they know. They used to ask only at a backfill, so after a planned move the events that
senders had held were flagged `may_have_counted` for no reason.

**The same kind.** The sink trusted any sealed copy of an incomplete window. But if the new cluster was founded before that seal, senders may have switched, and the copy lacks their events. It is now listed as `unsealed`.

**Cost.** Usage from a standby's wait cannot be backfilled, like any from after the backup. For about a second after a restored cluster's node starts, its late events are flagged, and `late bill` still bills them.

**Tests.** `PostgresSinkTest.whatTheOldClusterSealedBesideAStandbyIsNeitherBackfilledAgainNorInvoiced`, and `RestoreTest.aStandbyCallsNoWindowFromBeforeItsRestoreComplete`.
