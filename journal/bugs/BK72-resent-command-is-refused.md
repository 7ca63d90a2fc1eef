# A command that had taken effect was refused when it was sent again

**Found by** the authors, models, who listed it as a limit.

**How it showed.** A program that resent a command after a 503 could get 409, which means that nothing changed.

**Cause.** A node gives each attempt its own id, so the first attempt overtook the second.

**Fix.** Control also keeps a command's answer under its sender, its revision and its text. A resend gets that answer.

**Cost.** Control keeps the answers of the last 512 commands or so, and an older resend still gets 409. A `rollback` or `pause` without `revision` can still land late: it is the same bytes as a new one, so only refusing all of them would stop that, and programs rely on them.

**Test.** `PrecedenceTest.aResendIsToldWhatTheFirstAttemptDid`.
