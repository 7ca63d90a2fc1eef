# A node that was cut off answered 401 to a valid token

**Found by** the second tester of clients and connectors, a model.

**How it showed.** A token was made while one node was cut off. `export`, `changes` and the sink asked that node first, and gave up though two nodes were sound.

**Cause.** A node doubted its list of tokens only if it had never heard from control.

**Fix.** It answers 503 to an unknown token whenever control may have stopped waiting for it, so callers try another node.

**Test.** `HttpPortTest.aNodeThatIsOutOfTouchCannotSayThatATokenIsUnknown`.
