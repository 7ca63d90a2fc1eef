# Late events stay billable

**The problem.** A log remembers identities for `--remember`. An older backfill was refused, since it might have counted, even if the late list had it as "never counted"
or the archive had every event of its time ([the bug](bugs/late-events-became-unbillable.md)). Billing twice is worse than refusing, and an ordinary event must pay nothing.

## The rule

An old event may count only if two proofs leave no gap:

1. Something shows that no copy was accepted before log time V. That is a **voucher**.
2. Its log, and any that took its bucket before a widening, remember every identity that they accepted from V on, and none has it.

The leader compares the two as it judges (`Vouchers.judge`), in the branch that used to say `may_have_counted`. No other event gets there.
A voucher is a fact about the past, so it needs no replication, lease or order. One that is stale fails the second test, and the event is refused or looked into again.
Everything else is only about getting fresh vouchers, and if it fails or lags, nothing is billed twice.

| Source | V |
| --- | --- |
| A refusal on the late list | When it was refused, or the list's last check |
| A search of the logs or the archive | Where the search ended |

**The sweep.** Each list's leader sends its unbilled events to their present homes as a run that only asks (`Intake.LATE_CHECK`). It settles the duplicates, and then appends one
`ListCheck` for all the rest. It runs every two minutes, at least four times in each `--remember`, and for a long list a twentieth of the time.

**The search** finds identities with any time, and renewals and a restore's identities too. It begins one `--remember` before the event's time, since the event may be a resend
with a new time that was told `duplicate`. It also fills the gap when a sweep was late, as when `--remember` is cut from a day to a minute.

## Options

None but the last was built, so these are arguments and not measurements.

| Option | For | Against |
| --- | --- | --- |
| Look each accepted event up in the list | Strikes at once | A probe for each ordinary event, on every replica. Up to five million listed identities in memory and in snapshots. After a widening, the list is in another log. |
| Keep listed identities in the identity store, marked | No new probe | The store forgets by whole files. A mark would have to be renewed for ever, and every duplicate would have to ask whether it is one. |
| Forget nothing while an event is listed | Simple | One unbilled event fills the cluster's memory, and stops ingest. |
| Hold forgetting back until the sweep has passed | Needs no log | After a split or a widening, one log's list would have to hold another log. `retention --remember` is promised to free room at once. |
| Search only the window's events | Far less to read | It misses a resend that counted with a later time, and a duplicate whose original had an earlier one. Both bill twice. |
| **Sweep, and search to fill gaps** | Nothing on an event's path. Safe whatever lags. | A struck event shows for up to two minutes more. An unbilled one is looked up for as long as it is listed. |

## Wrong guesses

- `forgottenThroughS` seemed enough for the second proof, since a timely copy is at most `lateness` old. But a backfilled copy can have any time, and with `--remember` equal to `lateness`
  the test could never pass. It takes `rememberedSinceS`, which a former log now sends too.
- Asking only after a refusal seemed cheapest. But a run's verdicts share one `logged_at`, so a second submission would make one of them false. Vouchers come first.
- A voucher is for an identity *with its time*. An event can count, be forgotten, and be listed as "never counted" under a new time. That must not let the first record count again.
- An event whose time is later than all that is forgotten seemed to need no voucher. A listed one does, since [a copy can have an earlier time](bugs/a-late-sweep-vouched-for-a-billed-event.md).
- The log seemed sure to fill any short gap. A simulated seed lost an event: the cluster stood still for an hour, log time jumped, and the log was trimmed by that time before the
  next sweep. Outages now do not count toward the log's retention, as they never did toward `--remember`.

## Limits

- One search serves 1 MiB of events for each log, and reads every segment of its span. Nothing was measured against a real store with days of segments. An index of identities for each
  archived hour would make large, old backfills fast.
- A sweep that is later than `--remember`, with a log that is shorter than that delay and no archive, loses the proof. The list then says "perhaps", for that event and all that were listed before it.
- A duplicate with a new time is renewed only if its original's file ends before that time. If a file spans more than the present `--remember`, as after that was cut sharply,
  a search can begin after the original. A resend with a new time is promised no more than `--remember` anyway.
- Listed events no longer grow too old to bill, so a list that nobody bills no longer empties itself. Once it is full, the largest tenants' late events get `unknown`, and `status` says to run `late bill`.
- All of it needs cluster version 3.
