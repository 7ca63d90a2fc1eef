# `up` ignored `--retain-log` and `--remember` on an existing folder

**Found by** the tester of the operator's tools, a model.

**How it showed.** It exited 0 and changed nothing.

**Cause.** Those two were not compared with the cluster's.

**Fix.** Values other than those of the founding are refused, and the message names `retention`. Comparing with the present values would have broken a script that
repeats its first call after `retention` has been used.

**Test.** `UpAndDownTest.upOnARunningClusterKeepsItsProcessesAndSettings`.
