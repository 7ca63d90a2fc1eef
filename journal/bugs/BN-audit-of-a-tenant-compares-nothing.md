# `audit --tenant` compared no rows

**Found by** a tester of the fixes for release 0.6, a model. No release had it.

**How it showed.** With one event, and a version that doubles its price, `audit --version v2 --tenant acme` said "0 differences for this tenant".

**Cause.** `Audits.rowsOf` picked the tenant's rows with `Bytes.equals`, which compares arrays by identity. It picked none.

**Fix.** It compares the names as text.

**Cost.** One string for each row of the window.

**Test.** `OperatorCommandsTest.anAuditShowsWhatAnotherVersionWouldBillAndChangesNothing`.
