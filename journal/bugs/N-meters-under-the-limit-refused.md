# A list of meters within its limit was refused

**Found by** the second tester of clients and connectors, a model.

**How it showed.** 57 KB of definitions got "a command holds at most 64 KiB", though the manual allows 60 KB. A file with a byte order mark got a parser's message.

**Cause.** The list is a string inside the command, where each quote takes two bytes.

**Fix.** A command holds 128 KiB, which any 60 KB of JSON fits. The mark is dropped.

**Test.** `BuildOptionsTest`.
