# The sink could not read a client key that psql reads

**Found by** a tester, a model.

**How it showed.** A login with a traditional or a locked key failed.

**Cause.** The driver reads PEM only if it is plain PKCS #8.

**Fix.** Bouncy Castle reads it. The driver gets a temporary file, under a password that only the process has.

**Cost.** A killed sink leaves that file behind.

**Test.** `SinkLoginTest`.
