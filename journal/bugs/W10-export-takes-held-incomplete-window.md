# `export --allow-incomplete` took a window that a recompute held

**Found by** the tester of invoices, a model.

**How it showed.** It wrote 1,000 for 1, and said that no window could change any more.

**Cause.** An incomplete window never says `sealed`, so export guessed from `as_of`, which a hold does not stop. With `--allow-unsealed` too, it left such windows out of its count of those that can change.

**Fix.** An incomplete window's reply has `settled`, which is the ledger's own word that it has stopped changing. Export goes by that.

**Cost.** None.

**Test.** `ReadsTest.anIncompleteWindowIsTakenOnlyOnceTheClusterSaysThatItHasStoppedChanging`. `KeepingDataTest` shows that a real cluster says so.
