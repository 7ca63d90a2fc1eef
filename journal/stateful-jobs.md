# Catching a job that keeps state

**The problem.** On a public trace of machines, a job that remembered each start and billed at the stop left 40 of 60 machines unbilled after a `drain`. The logs' new leaders had new instances, and nothing said so.
The manual forbade state and `JobTester` catches it, but nobody has to run that. The guard cannot see it either, since such a meter is new and so is allowed to differ.

| Option | Why not, or why |
| --- | --- |
| Look for fields in the jar | A cache is harmless, and common. |
| Compute whole windows again elsewhere | It doubles the job's cost, and `audit` does it on request. |
| A new instance for each sampled event | `configure` may take a minute or start threads, and a job has no `close`. Static fields would still be shared. |
| **One witness for each worker** | Chosen. It has a class loader of its own, sees at most every second event, and sees each of those twice. |

The witness need not be fresh. It only needs another history. A job that looks up an earlier event is caught when the sample has the later one alone, and one that removes or counts is caught by the second call.
Checking every event of a quiet job, which was the first idea, would have given both the same history.

**How many.** A fixed share would miss 60 machines, or cost too much at a million events a second. So half are checked while that takes under a thousandth of the time, and otherwise about one in a thousand. A burst has [50 ms of credit](workers-and-flags.md#the-workers).

**What follows.** An ordinary failure is tried again, and the second try would pass. So a difference takes the path of a [late addition](hostile-jobs.md): the build is stuck for good, a patch recomputes, and what it sealed is incomplete until restated.

**What is no difference.** The order of calls, a number's scale, and an enum from the other class loader. An event for which the job caught a refusal is skipped.
A job that cannot be loaded twice, or takes over 10 s to configure, gets a witness that shares its static fields.

## Measured

[`Cost.java`](stateful-jobs/Cost.java), on six cores of a busy machine, in turn.

| | Without | With |
| --- | --- | --- |
| A job that reads one field, ns an event | 47, 43, 52 | 57, 49, 79 |

That is 6 to 28 ns, where the cluster spends over 2,000. The stock job is not checked.

| Machines that start and stop until it is caught, in 15 runs | Least | Median | Most |
| --- | --- | --- | --- |
| Nothing else is sent | 1 | 4 | 10 |
| 10,000 other events for each, as fast as the job can take them | 1 | 483 | 2,700 |

**What it costs.** A job's static tables take twice the heap. A job with a forbidden side effect has it more often.

**Left.** State that only rare events touch hides for a while among busy ones. Sampling each meter by itself would help, but would read every event's meter.
