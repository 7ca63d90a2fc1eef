# No reply after a half-close, and 404 for a whole URL

**How it showed.** A sender that shut its side after a request, as `nc -N` does, got no verdict, though its event counted. `POST http://node/v1/events` got 404. RFC 9112 allows both.

**Cause.** Netty closes a channel at the end of its input unless told otherwise, and the routes compared the raw target.

**Fix.** The end of input waits in the connection's queue behind its requests, and then closes it. The scheme and host are taken off a target before anything reads it.

**Cost.** A client that has gone for good looks the same, so its connection is held until its reply is written.

**Test.** `SenderHabitsTest`.
