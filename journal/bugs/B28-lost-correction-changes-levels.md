# A lost correction of a level changed later invoices

**Found by** a tester of backups, a model.

**How it showed.** A machine whose stop was backfilled after the backup billed 160 for 0.

**Cause.** The sink set the adjustment aside, and replaced all later levels in silence.

**Fix.** After a takeover it compares each window's levels as it replaces them. Those that differ go to `superseded_levels`, and their windows to `missed`.

**Cost.** One pass over all levels after a loss. A difference that the new cluster's own corrections made before the takeover is set aside too.

**Test.** `SinkAfterLossTest.theLostClustersLevelsStayAndThoseOfALostCorrectionAreSetAside`.
