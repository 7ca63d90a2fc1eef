# The sink used a password file that others could read

**Found by** a tester, a model.

**How it showed.** It logged in where psql refused.

**Cause.** The driver does not look at the file's mode.

**Fix.** Such a file is ignored, with a warning. The sink also warns if no `sslmode` is chosen for another machine.

**Cost.** The default is still `prefer`, as in psql, so an unchecked server still gets the password.

**Test.** `SinkLoginTest`.
