# S3 behind a proxy, and S3 that throttles

**A proxy.** Release 0.6 changed to AWS's Apache client, which reads the settings for plain HTTP whatever the store's scheme. A node with only `-Dhttps.proxyHost` or `HTTPS_PROXY` connected directly, and archived nothing.

Asking the client for the `https` settings was not enough: the same value is the scheme by which it speaks to the proxy. So `HttpProxy` chooses, with the forms of `NO_PROXY` that curl takes. The settings for plain HTTP still serve a secure store if there are no others, since a cluster of 0.6 may rely on that.

**Throttling.** `restore` gave up after the client's three tries, and its next run read every segment again. A store that throttled once in each pass could never be restored from.

Now the command waits, with pauses that grow to 10 s, for up to 15 minutes a request. It waits for 408, 429 and the passing 5xx, and for a lost connection once the store has answered. A wrong key, bucket or address still fails at once. Nodes need none of this, since their archivers try again for ever.
