# `--last a,b` protected neither tenant

**Found by** a tester of release 0.4, a model.

**How it showed.** `ramp set v2 99 --last whale-0,whale-1` exited 0, and the candidate billed both. `--steps` and `--expect-diff` take that form.

**Cause.** Any text has a bucket, so the ramp held back the bucket of a tenant named `whale-0,whale-1`. A typo did the same.

**Fix.** The node that takes a ramp's command or preview asks the ledger for each name's usage in the last 1,000 windows of each size, and for its adjustments. It refuses a name that has none,
unless `--allow-unseen` is given. Splitting at commas was the other way, but `Acme, Inc.` is a tenant's name, and that would not catch a typo.

**Cost.** One read for a busy tenant, and three for an unknown one. A tenant whose first window is still pending counts as unseen.

**Wrong guess.** At first only the command line checked, since a JSON list has no trouble with commas. But it has typos too.

**Test.** `RampCommandsTest.aNameThatIsNoTenantsIsRefusedUnlessTheOperatorInsists`.
