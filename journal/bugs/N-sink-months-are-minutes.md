# The sink read `1h=13m` as thirteen minutes

Found by the tester of clients and connectors, a model.

**How it showed.** `sink postgres --window 1m=1m,1h=13m`, meant as months, exited 0 and deleted sealed rows of which PostgreSQL had the only copy.

**Cause.** The fix of F73 had not reached `Selection`.

**Fix.** The option follows the rule of `retention --window`, through `Lifespan.ofWindowsS`. A schema's stored choice is read as before, since it spells 360s as `6m`.
No other option that takes a duration deletes anything without this check, and retention over HTTP takes only numbers of seconds.

**Cost.** A script with `--window 1m=30m` must write `1m=1800s`.

**Test.** `SelectionTest`.
