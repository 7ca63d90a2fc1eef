# Smaller finds that are still open

Found at 80521c7c by testers, all models, on real processes. None has a committed test yet.

| What happens | Cause, and a lead |
| --- | --- |
| A read of one window has no mark for a job's late addition, though `usage` and exports have. | |
| `export` refuses a recomputed hour whose minutes are still marked for a late addition. | A restatement ends it. |
| `diff` after `ramp set` of a rolled-back candidate lists the earlier ramp's windows. The console caches a quiet tenant's last usage. | For the second, `lastUsage` in `records.js`. |
| HTTP gives no reply after TLS's `close_notify`. A resend is safe. | |
