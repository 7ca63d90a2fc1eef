# A restore repriced what a closed cluster had been patched over

**Found by** a tester of the operator's tools, a model.

**How it showed.** A patch came while `backup --close` waited, and the move was called off. After a loss, the open window sealed at 700 for 100, with no warning.

**Cause.** `PatchedWindows` passed over the fences of all closed epochs.

**Fix.** It passes over only those before the first opening, and [the old build runs again](BK29-restore-reprices-patched-windows.md).

**Cost.** None.

**Test.** `BuildTurnsTest.withoutStintsAPatchHoldsInvoicesThoughTheClusterWasClosed`.
