# The sink deleted the only copy of a row that it had set aside

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** An unsealed row with one event was set aside after a mistaken `--nothing-lost`. The new cluster took two other events in that window. At the next restore the sink deleted the old row, silently.

**Cause.** [An earlier fix](N-sink-keeps-returned-windows-aside.md) took a higher count as proof that an unsealed row was back.

**Fix.** A copy goes only if each of its rows is back unchanged.

**Cost.** An unsealed copy that did come back with more events stays in `superseded_*`, and the warning may count it.

**Test.** `PostgresSinkTest.aWindowThatReturnsAtASecondRestoreIsNoLongerSetAside`, which had demanded the deletion and now forbids it.
