# A node crashed if its folder's path had an emoji

**Found by** a model that tried unusual paths.

**How it showed.** The ledger could not open: RocksDB said "No such file or directory" of a folder that existed.

**Cause.** Its binding passes paths in Java's modified UTF-8, which spells characters above U+FFFF differently from the file system.

**Fix.** `up` and `node` refuse such a path before they write anything, and name the cause. No such folder ever worked, so no data is stranded.

**Test.** `WrongCallTest.aDataFolderWithAnEmojiInItsPathIsRefusedByName`.
