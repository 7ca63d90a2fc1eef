# Two restatements had no order while log time stood still

**Found by** a model.

**How it showed.** By reading: the earlier could land last, and win.

**Cause.** A request waited 5 s for its second to pass, and then went on regardless.

**Fix.** It gets 503 instead. The simulator had never waited at all, and now does.

**Test.** `RestateAccessTest.aRequestWhoseSecondDoesNotPassIsNotTaken`.
