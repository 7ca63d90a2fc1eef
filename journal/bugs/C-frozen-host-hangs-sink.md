# A frozen first host held the sink for ten minutes

**Found by** a reviewer of 0.5.0, a model, from failures that other systems had met.

**How it showed.** The URL named two hosts and `connect_timeout=3`. The first took the connection and said nothing. Psql went on to the second after 3 s, and the sink waited 600 s.

**Cause.** The sink passed it as the driver's `connectTimeout`, which covers only the TCP handshake.

**Fix.** `LoginLimit` also passes it as `loginTimeout`, and as the limit of a read until the login has ended. Without the second, each abandoned login would keep a thread and a socket for ten minutes. With no setting the limit is 30 s.

**Cost.** Each of the sink's four connections waits for the frozen host in turn.

**Test.** `SinkLoginTest.aHostThatTakesTheConnectionAndSaysNothingIsLeftForTheNext`.
