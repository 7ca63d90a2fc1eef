# `export --out` needed a folder to run a library from

**Symptom.** For a user with no writable home, where `/tmp` was `noexec` or read-only, `export --out` over an existing file ended in an `UnsatisfiedLinkError`. The old file stayed. 0.6 had worked there.

**Cause.** Keeping a file's ACL brought in JNA, which unpacks its native library at each run.

**Fix.** `packaging/assemble` unpacks it once, for x86-64 and ARM, and the launcher names that folder.

**Test.** `testing-0.7/late-and-sink/sink.py` exports as such a user. No JUnit test runs the assembled layout.
