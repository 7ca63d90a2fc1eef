# A replica that founded its part of a split late accepted resends again

Found by the tester who checked a record of requests, a model.

**How it showed.** A new log had no leader for 200 s while its parent went on. A node then returned, founded its replica and led. It accepted every resend a second time.

**Cause.** A parent kept its identities for late founders for 120 served seconds, but founding has no time limit.

**Fix.** Every replica of a parent forgets nothing until its node knows that control has ended the split. A node founds only while it hears control, since an old copy of the roster may show a split that is over.

**Wrong turns.** Refusing to seed from a parent that has forgotten was weighed. A snapshot's checkpoint can be older than its identity files, so the parent cannot tell. By log time, an outage at the split would leave nobody to found the log.

**Cost.** While a new log cannot be founded, the parents' identities grow, up to the limit at which logs refuse events.

**Test.** `InheritanceTest`, and `SplitTest` for when a split counts as over.
