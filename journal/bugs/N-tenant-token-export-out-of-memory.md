# `export --tenant` ran out of memory with the tenant's own token

Found by the tester of clients and connectors, a model.

**How it showed.** With 256 MiB of heap and a million rows over the period's windows, the export died. With the operator's token it worked.

**Cause.** To learn whether windows are sealed, a tenant's token must ask for its own usage, and `Reads` built the rows of up to 5,000 windows.
`export --window --tenant` held as many with any token.

**Fix.** The check skips the rows as it parses. The export by window stops reading after the window that brings it to 100,000 rows, and asks for the rest in shorter spans.

**Cost.** Two more methods in `ClusterApi`. A large export by window has the node prepare some windows twice. It still holds one window's rows at once.

**Test.** `ReadsTest`.
