# A last backup is used once

A file from `backup --close` proves that nothing was lost up to the closing. `--nothing-lost` also calls all time from then to the restore empty.
That is false if any cluster went on from the file: the old one after `reopen` (50 for 100), or an earlier new one (1 for 1,001).

| Option | Against |
| --- | --- |
| Ask the old cluster during the restore | It is usually down by then, and a lost heir cannot be asked at all. |
| Call the pause incomplete | Every move would leave an incomplete invoice, which is what the option is there to avoid. |
| Refuse an old file | No age is safe: both cases took under a minute. |
| Forbid `reopen` | A move could not be called off, and a second restore would still pass. |
| Change the file | A restore would write into the only copy of the history. |
| A mark beside the file | A copy that leaves the mark behind still passes. |

The mark was chosen. Control keeps the file's path, so `reopen` needs no argument, and the HTTP command cannot skip it. A plain `backup` of a closed cluster vouches too, so it is listed too.
The mark names the closing and not the file's hash, since backing up the closed cluster again changes the hash.

**What is left.** One byte of the file [is now changed too](bugs/BN-copy-of-used-closing-file.md). Nothing can tell an earlier copy from an unused file, when every cluster that knew better is gone. A cluster at version 1 cannot keep the path.
