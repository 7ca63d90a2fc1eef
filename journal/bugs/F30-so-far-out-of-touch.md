# `so_far` on a node that was out of touch said that a sealed span was empty

Found by the tester of the record and, apart, the tester of connectors, each, a model.

**How it showed.** A node that was restarted alone, frozen or cut off answered 200, `partial`, with no totals, for a span that other nodes had shown as sealed.

**Cause.** The span ended at the node's own copy of log time. If that lay before its start, the ledger was never asked.

**Fix.** Unless that copy already covers the whole span, the route first asks the ledger about the next window, behind its read barrier. If that is no longer pending, the end comes from the ledger's own time. A node that cannot reach the ledger answers 503.

**Not chosen.** Asking whether the node is in touch with control: just after a pause it does not know yet. Always taking the ledger's summary: it grows with the number of logs.

**Cost.** One more small read of the ledger for each `so_far` of a running period.

**Test.** `PeriodUsageTest.theTotalSoFarNeverRestsOnTheNodesOwnLogTime`.
