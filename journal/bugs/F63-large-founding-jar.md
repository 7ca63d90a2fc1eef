# A founding jar of 16 MiB made a charter that nothing could read

**Found by** the tester of ramps, a model.

**How it showed.** `up --jar` exited 2 with "charter.json is damaged".

**Cause.** The jar is one Base64 string, and Jackson reads at most 20 million characters by default.

**Fix.** The reader of the command's own files has no such limit. Charters that were written that way now open.

**Test.** `PrivateFilesTest`.
