# A release that was unpacked over the last one crashed its nodes

Found by the tester of upgrades, a model.

**How it showed.** The manual had only the `tar` command of a first install. Run over an older one, it left both releases' jars in `lib`, and nodes died of missing methods.

**Cause.** The launcher loads `lib/*`, in the folder's own order.

**Fix.** The launcher refuses a `lib` with two releases, names them, and says what to do. The manual's upgrade empties the folder first.

**The other way** was a list of the release's own jars as the class path. That would just work, but it would ignore a jar that a user has added, such as a Kafka login module,
and whoever compiles a job against `lib/*` would still get the mix.

**Test.** `NodeLauncherTest.aReleaseThatWasUnpackedOverAnotherIsRefused`.
