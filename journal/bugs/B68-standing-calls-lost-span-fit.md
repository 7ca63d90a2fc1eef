# `/v1/invoice-standing` called a lost span sealed and flawless

**Found by** a tester of invoices, a model.

**How it showed.** `usage` answered 410 for the same span.

**Cause.** The standing knew only of corrections. Lost and expired windows, and unsealed ones that levels need, were found only by reading rows.

**Fix.** `Obstacles.withWindows` adds them from the history. The answering node does that, so it holds while the ledger's leader runs 0.5.0.

**Cost.** One more call of the ledger. `export --allow-incomplete` prints one more warning.

**Test.** `ObstaclesTest` and `EveryReaderTest`.
