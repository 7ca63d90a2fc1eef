# A locale that is not installed garbled tenants' names

Found by the testers of connectors and of the operator's tools, each, a model.

**How it showed.** With `LANG=en_US.UTF-8` in a container, `export --tenant 'Müller GmbH'` gave no rows and exit 0.

**Cause.** The launcher looked at the locale's name. The C library falls back to ASCII if any category's locale is missing.

**Fix.** The launcher asks `locale charmap`, and takes any complaint or ASCII as a reason to use `C.UTF-8`. If arguments are
garbled all the same, the command exits 2.

**Cost.** One more short process at each start.

**Test.** `NodeLauncherTest.javaGetsALocaleThatIsInstalledAndHasEveryCharacter`.
