# Invoices that might lack corrections were fit after a restore

**Found by** a reviewer of corrections, a model.

**How it showed.** A backfill that was made after the last backup vanished. The window read as sealed, and `export` only warned.

**Cause.** Nothing can tell whether there were corrections, and that was taken for none.

**Fix.** From cluster version 2, a restore without `--nothing-lost` leaves a flaw on all time before the backup, which every reader heeds and every backup carries. `confirm-restore --corrections` ends it. An option of `restore` would need the answer before senders could go on, and a lasting flaw would spoil all history.

**Cost.** One more step after a restore. A cluster that was restored earlier keeps only its warning.

**Test.** `EveryReaderTest.noneBillsASpanThatIsUnsealedExpiredBeingRestatedOrLost`.
