# What a callback sent during `close()` was dropped

Found by the tester of clients, a model.

**How it showed.** 100 callbacks each sent one more event. None was billed or got a result.

**Cause.** `close` refused sends before it flushed, and the future swallowed the exception.

**Fix.** Callbacks may send until nothing is pending. Their sends share one more `giveUpAfter`, since a callback that resends
every `UNKNOWN` would otherwise never let `close` end. After that a send is `UNKNOWN` at once, and only a send from that result's
callback throws.

**Cost.** With the cluster away, `close()` can take twice `giveUpAfter`.

**Test.** `RoutingClientTest.closeWaitsForWhatCallbacksSendMeanwhile`.
