# `chaos` blamed a stutter for a job that it had made slow

**How it showed.** The check of progress failed: no window turned final for 18 s, just after a stuttering node had handed its groups to one that had lately restarted. Acks and log time went on. I suspected starved workers.

**Cause.** The operator of `chaos` had deployed a candidate that turns slow on purpose 30 s later. That was at 09:23:57, and `as_of` stood still from 09:24:27. Resting the operator mends jobs that fail, but not one whose slowness is still to come.

**Fix.** Such a fault now begins only once windows past the end of any slow spell are final. The check itself is unchanged.
