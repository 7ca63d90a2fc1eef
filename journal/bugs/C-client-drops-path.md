# The Java client dropped a URL's path

**Found by** a reviewer of 0.6.0, a model, who read the code.

**How it showed.** With `https://gateway:8443/staging`, `ClusterApi` called `/v1/...` at the gateway's root, where another cluster may answer. `SwitchyardClient` went to port 8444, with no word of the path. The command refused such a URL already.

**Cause.** `URI.resolve` replaces the path if the new one begins with a slash, and `Bootstrap` read only the host and the port.

**Fix.** `ClusterApi` puts the path before that of each call. `SwitchyardClient` does not speak HTTP, so it refuses a path, and says why.

**Cost.** A program that gave a path by mistake, such as `/v1/events`, must drop it.

**Test.** `HttpCallsTest.aUrlsPathComesBeforeTheCalls` and `ClientBuilderTest.aUrlWithAPathIsRefusedButASlashIsNot`.
