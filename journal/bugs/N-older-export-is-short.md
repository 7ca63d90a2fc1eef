# The `export` of an earlier release wrote a short invoice

**How it showed.** A tester, a model, ran 0.4's command against an upgraded cluster, as a forgotten billing machine would. `export --window` exited 0 with no row for a running level. The export of a period crashed on the level's row. Neither asks whether a span is incomplete.

**Cause.** The command, not the node, decides whether a span is fit for an invoice, and adds each window's levels. Nodes still served `/v1/restated-spans`, which only 0.4's command calls, and the changelog merely warned.

**Fix.** That call, and `adjusted-rows` without `through`, now answer 400 and say to upgrade, as an older `backup` is told.

**Cost.** A program that read `/v1/restated-spans` must read `/v1/invoice-standing`.

**What is left.** `export --window` of 0.3 or earlier makes only the calls that any reader may, so a node cannot tell it apart.

**Test.** `OperationsCases.theCallsOfAnEarlierReleasesExportAreRefusedSinceItsInvoiceCouldBeShort`.
