# Ramps that are meant to change totals

**The problem.** A price that was 1,000 times too high passed a guarded ramp, since `--expect-diff` allowed that meter anything. And a new price begins at a time, where a step took whichever boundary came next.
Only the chosen options were built.

## Bounds

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is a bounded meter? | An exempt one with a check; a guarded one with its own tolerance | The second. A repair can keep the candidate's rows of exempt meters, and so would have kept the very row that broke its bounds. |
| Of what are the bounds? | The meter's total; each row | Each row. One tenant's thousandfold bill vanishes in a total. |
| And the count? | Free; equal; within the same bounds | The same bounds. Some meters are billed by count, and a change may make some events free. |
| `+5%..+10%` on an equal row? | Forbidden; allowed | Allowed. A zero stays zero, and a repaired window equals the base's. |
| Distinct rows? | The net change; lost and new members apart | Apart, for the reason that a tolerance counts members. |
| `0.8..1`? | Percent; refused | Refused, since it may mean a factor. |

The check multiplies, where a tolerance divides, so it is exact at the edge. The guard's terms hold bounds apart from names, since in a stored epoch of 0.4 `egress=-20%..0%` is a meter's name.

## A time for the first step

An epoch that is dated in the future would be the surest. But every later epoch, such as a patch's or a split's, replaces one that is not yet in effect, and all of routing counts on their order.
So control keeps the wish, and its leader adds the epoch in the last small window before the time, at most 30 s early. The buckets then follow the traffic of that moment.

**What it costs.** If control has no leader for all of that span, or a plan is held up, the step comes at a later boundary, and the trail says when it was due. Dropping it would leave the old price on for longer.
A step for later begins its ramp at once, so no other candidate can start meanwhile. It is refused during a plan, which it would otherwise end, guard and all, days early.
