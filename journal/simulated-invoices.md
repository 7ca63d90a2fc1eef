# Invoices in the simulator

**The problem.** Each new tester found another wrong bill where a recompute, a restatement, a backfill and a restore meet. The simulator did not restate or restore, and read no invoice.

## How it runs them

| Option | Verdict |
| --- | --- |
| Model the reads | The bugs were in the reads. |
| Move them into `core` | Done for restating, which waits for each answer in turn. Reads are chains of futures, which `core` forbids, and [revisions](revisions.md) will delete most of them. |
| Run the node's routes over a simulated `GroupCaller` | Chosen. It needed four small seams, and the simulator now depends on `server`. |

A restatement runs as a script: a thread that takes turns with the world, so a seed still fixes the run. The steps of `export`, `backup` and `restore`, and a log's wait for its backfills, are the simulator's own copies.
It does not run the sink, exports of all tenants, pieces that are too large for memory, upgrades, or the identities of a planned move. A seed takes about 0.8 s of CPU.

## The checker

`InvoicesAreExact` reads no adjustment. It starts from a window's rows as they sealed, which `FinalIsExact` checks, and from what senders and operators were told. It borrows two rules from the product: which windows a backup holds, and which had sealed at a hold.
Where the rules leave a choice, a row has a set of right values: a backfill was still on its way, or either of two builds may have billed it. A restatement that is in doubt counts wholly or not at all.
A row with over 512 choices goes unchecked, and so does a read with over 300 orders of restatements.

## What it found

[A log that had just split off](bugs/S-invoice-misses-new-log.md), [a deposed leader](bugs/S-deposed-leader-vouches.md), and [a log that is silent at a backup](bugs/W7-restore-hides-waiting-backfills.md). Each lost a confirmed backfill from a sealed total.

## What it catches when a fix is taken out

| Bug | First seed that failed, when it was tried |
| --- | --- |
| W2, W4, W5, W7, W8, W9, W19 | 9, 11, 25, 23, 4, 4, 20 |
| R4, with no mark on what is dropped | 9 |
| W3, W10, R3 | None of 115. Each needs a rare order of events, and a scripted run would be the way. |
| W6 | It cannot: that needs an older release. |

Random work met too seldom at first: identities were forgotten before a restated window could be backfilled, and no fault fell between two pieces of a run.
So two seeds in five keep their logs and identities, and follow up each restatement. That moved W4 from seed 79 to 11.

The mistake "an old guard's repair copies the rows of two builds" had survived 200 seeds because it had become harmless: `CopiedRowsRules.widen` begins such a repair again.
With that taken out too, three scripted runs of `GuardingTest` fail.

## A seed that the checker got wrong

Of seeds 1 to 3,000 at 547afc32, only 1899 failed. One ledger entry carries a release and a new hold, and the window seals between the two. The release was an operator's `waive`, so the window was right to seal
with its old rows. But the checker noted the sealed windows before that entry, and so expected the later recompute to reach it. A trace at c6ebdeff showed the entry taking epochs 3 to 6, and the window sealing in it.
With only the checker changed, to look again after such an entry, the seed passes there. Working the windows out beforehand failed, since a held version reports only how far it had come at its hold.

Since 40% of the seeds now dwell on corrections with fewer faults, 1,700 seeds give the faults that 1,000 did.
