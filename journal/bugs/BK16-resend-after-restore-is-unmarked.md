# After a restore, a resend with a new time counted twice with no mark

**Found by** a reviewer of the promises, a model.

**How it showed.** By reading: an ordinary backup has no identities.

**Cause.** It cannot have them, since it lacks some of their events, whose resends must count.

**Fix.** As [for corrections](BK2-lost-corrections-are-invoiced.md), a flaw covers the old cluster's `--remember` after the restore, until `confirm-restore --resends`. So it does where `restore --remember` leaves identities in an archive.

**Cost.** Such an event still counts twice.

**Test.** `EveryReaderTest.noneBillsASpanThatIsUnsealedExpiredBeingRestatedOrLost`, and `UnconfirmedRestoreTest`.
