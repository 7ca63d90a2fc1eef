# A snapshot failed without a word

Found by the reviewer of the code, a model.

**How it showed.** By reading: with a lasting error the log grew until the disk was full.

**Cause.** The ledger and the input logs ignored the future of `trim`.

**Fix.** The replica logs the failure, and `status` warns of it until a snapshot succeeds. The same goes for a load, a read of the log and a copy of a snapshot.

**Cost.** A replica's status has two more fields.

**Test.** `LastCopyTest.aFileThatFailsItsOwnChecksumEntersNoSnapshot` and `ReplicaWarningsTest`.
