# With an https URL and no CA file, the token went out in clear

Found by the tester who followed up the leads on connectors and clients, a model.

**How it showed.** The Java client and `send` tried plain connections for 10 s, each with the token in its first message.

**Cause.** The URL's scheme was dropped, and only a CA file turned TLS on.

**Fix.** Any `https` URL turns TLS on for all nodes. Without a CA file the JVM's trust store decides, as it does for HTTP calls.

**Cost.** A program that gave an `https` URL for a cluster without TLS must say `http`.

**Test.** `ClientBuilderTest.anHttpsUrlWithoutACaFileBeginsWithTlsAndNeverShowsTheToken`.
