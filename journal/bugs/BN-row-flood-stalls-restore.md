# One tenant's flood of rows stalled a restore

**Found by** a tester of release 0.5.0, a model.

**How it showed.** The restore could not end.

**Cause.** The new log held the tenant back until a later tick, and the restore held the ticks until its events were in.

**Fix.** Archived events pass the limits on rows and on long names. They still need room to be parked.

**Cost.** Workers may fall further behind during such a restore.

**Test.** `AdmissionTest.anArchivedEventIsNotHeldBackForItsTenantsRows`.
