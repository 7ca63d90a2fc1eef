# A resent command was told that it had changed nothing

Found by the tester of the core, a model.

**How it showed.** A step with `?revision=` took effect, and was sent again as after a lost reply. It got 409, "a later command came first, so this one changed nothing".

**Cause.** Each HTTP request is a run of its own, so `Precedence` takes the first attempt for a later command. The message claimed more than control knows.

**Fix.** The refusal speaks only of this attempt, and says that a command that was sent twice may be in effect. It is still a 409, so the sender must read the status to learn which.

**Ways not taken.** Answering 200 needs a digest of each subject's last command in control's state, and so a new rule for a log that is replayed. A run's id made from the command and its revision would repeat a passing refusal until the revision changed.

**Test.** `PrecedenceTest.aResendIsNotToldThatItsCommandChangedNothing`.
