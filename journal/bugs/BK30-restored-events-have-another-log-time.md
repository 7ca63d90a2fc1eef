# Restored events had another log time

**Found by** the model that wrote the restore.

**How it showed.** With over five minutes unsealed, an event's `logged_at` became the first second of its step.

**Cause.** A restore took at most 300 steps, since each waits for every log.

**Fix.** It takes one step for each second that has events.

**Cost.** An hour with its lateness takes up to 4,500 steps, and a day 87,300. See [the figures](../restore-decides-nothing.md).

**Test.** `RelivingTest.eachEventComesOnceAsItselfOrAsAnIdentityHoweverOftenItIsInterrupted`.
