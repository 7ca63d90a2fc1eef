# `6M` meant six minutes

Found by the tester of edge cases, a model.

**How it showed.** `retention --window 1h=6M` exited 0, and sealed history was deleted at once.

**Cause.** `Durations.parse` lowered the case, and there is no unit for months.

**Fix.** Every duration refuses `M`. `retention --window` also refuses a bare count of `m` for windows of a minute or more, where months are the likelier meaning and a wrong guess cannot be undone. The other options that say how long something is kept refuse `1m` to `24m`. The first fix had left them out, though `--remember 6m` forgets identities for good.

**Cost.** A script that writes `15M` for minutes must write `15m`, and one with `--window 1m=30m` must write `1m=1800s`.

**Test.** `DurationsTest`, `RetentionCommandTest`.
