# `--ca` with an `http://` URL sent the token in clear

**Found by** a tester of release 0.5, a model.

**How it showed.** By reading.

**Cause.** The URL's scheme alone chose TLS.

**Fix.** `HttpCalls` refuses the pair before it connects.

**Cost.** Unset `SWITCHYARD_CA` to call a cluster without TLS.

**Test.** `HttpCallsTest.withACaFileNoTokenGoesOutInClear`.
