# The sink printed a password that had a `/`

**Found by** a tester, a model.

**How it showed.** The driver logged the whole URL.

**Cause.** Half of the password was taken for a port, and the rest for the database's name.

**Fix.** A wrong host or port, or a name with `/` or `@`, is refused before the driver sees it, with no part of the URL.

**Cost.** An `@` in a database's name must be written `%40`.

**Test.** `LibpqSettingsTest.aPasswordThatWasNotEscapedIsRefusedBeforeAnyPartOfItIsShown`.
