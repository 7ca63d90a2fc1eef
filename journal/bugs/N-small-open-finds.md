# Smaller finds that are still open

Found at 80521c7c by testers, all models, on real processes. None has a committed test yet.

| What happens | Cause, and a lead |
| --- | --- |
| A node that has ever given up a replica exits if it starts on a disk with no free block. So does an empty one. | `RatisHost.load` calls `ReplicaFolder.bury` at every start, which writes the tombstone again. Do not write one that was just read. |
| `send` of a file whose first line is cut, and whose events each have a whole CloudEvent in `data` on a line of its own, bills the nested ones. It exits 1. | It takes the file for JSON Lines, where a line that is all JSON is sent. |
| `send` of a valid array whose first line is `[null,`, with an event on each further line, sends only the last, and exits 1. | `Line.opens` takes that line for a log's. |
| PostgreSQL's `adjusted_totals` is short for a period that reaches back to windows which had expired before the sink's first pass. | The view refuses every other span in `missed`, but passes over this one. |
| A read of one window has no mark for a job's late addition, though `usage` and exports have. | |
| `export` refuses a recomputed hour whose minutes are still marked for a late addition. | A restatement ends it. |
| `backup --allow-incomplete` overwrites a good earlier file, and refusals after its restore name a span from 1677. | `WaitingBackfills.unknown` |
| `diff` after `ramp set` of a rolled-back candidate lists the earlier ramp's windows. The console caches a quiet tenant's last usage. | For the second, `lastUsage` in `records.js`. |
| HTTP gives no reply after TLS's `close_notify`. A resend is safe. | |
