# `status` printed every setting in full

**Found by** a reviewer of 0.6.0, a model.

**How it showed.** With long lists of meters, its text came to 158 KB.

**Fix.** The table of versions has the first 32 characters of each setting, and counts the settings that do not fit its line. `--json` has them all, as before.

**Test.** `JobTextTest`.
