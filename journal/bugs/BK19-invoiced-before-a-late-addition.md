# A window can be invoiced before a job's late addition comes

**Found by** the authors, models, who recorded it as a limit.

**How it shows.** A job that breaks the rules holds an addition back. Its window seals short, and is marked only once the job makes a late call.

**Cause.** Until that call, nothing tells the job from a sound one.

**Still open.** A check by the garbage collector [was tried](../levels-and-doubts.md#foreseeing-a-late-addition-tried-and-failed), and flagged two of four sound jobs.

**Test.** `HostileJobsTest` has the case in which the call comes.
