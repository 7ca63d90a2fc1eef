# A planned move's test raced with forgetting

**How it showed.** CI failed once, after several passes on the same code. `KeepingDataTest` expected some resends to be refused as `may_have_counted`, and all were `duplicate`.

**Cause.** The product was right, and the test's set-up was not. It shortened `--remember` to 1 s, waited for `certain_since` to move, and lengthened it again. But `certain_since` is the latest of all
replicas, so it moves when the first one forgets. If that was a follower, the longer span saved the leaders' identities, and the backup carried them all. This was found by reading; the race was not made to happen again.

**Fix.** The test waits until no node stores an identity. It can then demand exactly 50 refusals and 50 duplicates, where it allowed 1 to 50.

**The sign that was missed.** The range in the assertion was there because some logs had forgotten and some had not. A count that can be anything from 1 to 50 by timing can also be 0.
