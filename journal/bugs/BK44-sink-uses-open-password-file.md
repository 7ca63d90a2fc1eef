# The sink used a password file that others could read

**Found by** a tester, a model.

**How it showed.** It logged in where psql refused.

**Cause.** The driver does not look at the file's mode.

**Fix.** Such a file is ignored, with a warning. The sink also warns if no `sslmode` is chosen for another machine.

Such a server then gets only a proof of the password, by SCRAM or MD5, and never the password itself.

**Cost.** A login by `password`, LDAP or a cloud's token needs an `sslmode` now. An impostor can still guess at a weak password from its proof, and gets the totals. A default of `verify-full` would stop most deployed sinks.

**Test.** `SinkLoginTest`.
