# Behind a proxy, a node's crash gave a short invoice

Found by a tester of clients and connectors, a model.

**How it showed.** Through nginx, `export` exited 0 with 20,031 of 600,000 events, and the sink kept a short distinct value.

**Cause.** nginx speaks HTTP/1.0 to nodes, where a close ends a reply without a length. The rows of `adjusted-rows` have no end
mark.

**Fix.** That reply is measured anyway, and now has a `Content-Length`. The other streamed replies are JSON, or a backup's window
in parts whose last is marked.

**Cost.** None.

**Test.** `PeriodExportTest`, in `aReplyThatIsCutOffWouldShowItEvenInHttp10`.
