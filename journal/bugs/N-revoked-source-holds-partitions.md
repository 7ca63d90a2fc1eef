# A Kafka source with a revoked token held its partitions for ever

**Found by** a tester of clients and connectors, a model.

**How it showed.** Its token was revoked while it was idle. It neither exited nor named the cause, and a copy with a good token never got its partitions.

**Cause.** The client learns who leads with the same token. It took the refusal for a lack of leaders, so it sent nothing that could be refused.

**Fix.** While every node that answers refuses the token, the client sends to one of those, and gives up after 5 s as for any refusal. So that a restart of the cluster does not end senders, a node that is out of touch no longer refuses an unknown token on the client port, [as on HTTP](N-cut-off-node-refuses-new-token.md).

**Test.** `ClientTest.aTokenRevokedWhileNoLeaderIsKnownIsNamedAsTheCause` and `aNodeThatIsOutOfTouchDoesNotBlameTheToken`.
