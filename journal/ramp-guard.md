# The ramp's guard

**Problem.** Ownership never changes, so what a bad version computed was sealed into invoices, until [guarded sealing](guarded-sealing.md). The guard must stop one with
no operator. It must also leave a good one alone while machines fail, or operators will stop using it.

**Totals.** Before the first step the candidate shadows every bucket. After it, the base shadows the moved buckets, so the
same comparison goes on. That doubles the job's work for those buckets, and `--allow-diff` skips it.

Windows with no rows compare equal and prove nothing. Counting them would pass a wrong version on a cluster with sparse
traffic, and ignoring them would hold a ramp on an idle one for ever. The shadow phase takes three windows with rows or six
in all, and the trail records how many rows that was. Six empty ones once let a thousandfold version through, so one of the six must now have rows.

**Slowness.** Three rules were weighed, and only the last was built.

| Rule | Trouble |
| --- | --- |
| The candidate is behind log time | A dead leader or ledger puts every version behind. |
| Its worker is some times busier than the base's | A new worker is cold. At 1M events/s, a stock candidate in shadow was twice as busy as the stock base at first (0.12 against 0.06), and later less so. A slower job that keeps up harms nobody. |
| It is behind the base in the same partition, and not gaining | The ledger moves an idle version's cursors by itself, so at 100% with `--allow-diff` the base looks well whatever happens. There the candidate's own worker must also be busy or not ready. |

Both versions read the same log on the same machine and commit to the same ledger, so a machine's trouble cancels out.
Trouble that is nobody's fault still holds the next step, since the guard cannot see through it. Load is used only in the
extreme: over 90% busy for 15 s beside a base under 10%.

**Crashes.** An event that the job cannot pass is a verdict. A single death of the worker is not: the replay that follows
meets the same events, and shows whether the job was the cause.

**Seen on real processes.**

- `GuardedRampTest`, at 3,000 events/s: a wrong unit and a job ten times too slow for the load were stopped in shadow. A
  crash on one event at 25% was rolled back, and exact after `patch`. A good candidate finished though control's leader was killed.
- A good candidate reached 100% at 200,000 events/s while control's leader, whose clock was 90 s fast, was frozen for 25 s.
  Another did at 1M events/s on a machine with a load average over 200.

**A mistake.** The first step was committed as soon as the shadow phase passed, up to a minute before its boundary, and the
guard stopped watching the candidate's shadow from then on. A crash in that minute would have gone unheeded. Steps now wait
for the last 5 s before a boundary, and both lanes are watched throughout.
