# An unsealed level disagreed with its reply's `as_of`

**Found by** a tester of 0.5.0, a model.

**How it showed.** A `final` reply billed a machine whose stop was accepted 11 s before its `as_of`. Others counted a late start for only a part of their span.

**Cause.** Levels also come from earlier and larger windows, each read at its own moment. `as_of` looked only at the span's own.

**Fix.** `as_of` is the least over every unsealed window that was read, and the listed form gives it too. A read begins again if a window and a larger one around it differ in their late events.

**Cost.** After five such tries the reply is 503. That lasts only while one of the two owners is behind.

**Test.** `UnsealedLevelsTest`.
