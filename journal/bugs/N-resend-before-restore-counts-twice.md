# A resend before a planned move's restore counts twice (open)

**Found by** a tester, a model.

**How it showed.** Ten events of value 5 counted in the old cluster, which `backup --close` then closed. They were resent with new times to the new cluster before its restore, and were accepted.
`restore --nothing-lost` exited 0, and the sealed invoice was 100 for 50, with no mark.

**Cause.** A cluster that awaits a restore accepts events at once, as it should after a disaster. The old identities arrive only with the restore, and nothing compares them with what was accepted meanwhile.
A resend with its own time is not affected: the closing backup waits until its window has sealed, so it is too late.

**Options.** None is built or measured.

- Answer `unknown` until the restore is done. That is right for a planned move, but the cluster does not know at its founding that the move is planned, and after a disaster it would hold all senders back.
- Refuse `--nothing-lost` once the new cluster has accepted an event. A restore without it marks those windows incomplete. But one early sender would then spoil a move in which nothing was resent.

**Test.** A script showed it, and held if the restore came first. It has since been fixed, and `MovedIdentitiesTest` took its place.
