# `usage`, a following sink and a backup showed half a restatement

**Found by** the model that made exports wait for a restatement, by reading.

**How it showed.** A `restate` failed half way. `export` refused, but a sealed `usage` answered with a sum that was neither the old one nor the new, and so did the sink's view.
Two runs with different versions could both exit 0 and leave their windows mixed.

**Cause.** Only `export` and `sink postgres --once` looked at the list of restated spans, and nothing kept runs apart.

**Fix.** The ledger notes the position at which each unfinished span began (`Unfinished`), and gives that with every page of adjustments. A sealed `usage` that meets a restated block after it answers 503.
Tenants whom the run has not changed still get their old totals. The sink copies only up to that position, and from a restatement's first page on in one transaction.

A run enters its span and build in the ledger (`RestateRuns`), which ends any overlapping run with another build, and takes nothing more from that. Runs with one build give one result, and may overlap.

**Other ways.** A lock would need a guess at whether its holder is alive. Hiding a run's adjustments until it ends would need one ledger entry that numbers them all, and windows would wait for it.

**Cost.** While a span is unfinished, a sink copies no later adjustment, backfills included. It logs that. Each read of adjustments looks up one more key.

**Tests.** `RestateTest.aSpanThatIsHalfRestated...`, `PostgresSinkTest.aRestatementThatFailsHalfWay...` and `AdjustmentBookTest.aLaterRunWithAnotherBuild...`.
