# One leader's bad link kept all replicas from a healthy node

**Found by** a tester of the fixes, a model, by reading. It was not shown on a cluster.

**How it showed.** If one leader could not reach a newcomer, that node got no replica of any group for two minutes, again and again. Where it was the only spare, other repairs waited.

**Cause.** [An earlier fix](N-unreachable-newcomer-stops-repairs.md) blamed the newcomer for any invitation that went unanswered.

**Fix.** It is passed over only for the groups of that leader, until a second leader has failed to reach it too. The warning names the leaders.

**Cost.** A node that nobody can reach may hold up a second round of moves, for 20 s.

**Test.** `InvitationsTest`.
