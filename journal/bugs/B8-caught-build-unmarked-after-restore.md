# A caught build's short window lost its mark in a restore

**Found by** a model that reviewed release 0.5.0, and shown by a tester, also a model.

**How it showed.** One log's copying was behind when a job was caught. After the restore the build was stuck, but `export` gave its short window.

**Cause.** Flaws came from the older cut that the logs bear out, and builds from the newest.

**Fix.** A restore takes the flaws of both. No cut is stored while the ledger has yet to hear of a caught build.

**Cost.** None.

**Test.** `RelivingTest.aFlawThatOnlyTheNewestCutHasIsRestored`.
