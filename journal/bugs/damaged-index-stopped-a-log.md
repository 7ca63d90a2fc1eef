# One flipped bit in an index stopped a log

**How it showed.** On three nodes under load, A was dead until the others had trimmed their logs. B returned with an empty disk, and one bit was flipped in an [index of identities](../identities-for-a-day.md)
in C's snapshot. The log stopped, and stayed so after A was back. `status` advised restoring a backup. Nothing was lost.
With indexes damaged on all three replicas of a running log, events went on, but no replica was current until the next trim, three minutes later.

**Cause.** The store makes a damaged index again, but the replica took it for a damaged snapshot, which it gives to nobody. C could not take A's older snapshot, since nobody had the entries in between.
It could not make a new one, since nothing was committed without a second replica.

**Fix.** A machine names the files that it can make again. A damaged one is deleted from the snapshot and left out of the manifest that peers get. The stored manifest is not rewritten, so this needs no room on the disk.

**Cost.** A replica that copies such a snapshot indexes those segments itself before it can lead.

**Test.** `LastCopyTest.damageInAFileThatCanBeMadeAgainKeepsNobodyFromTheOnlyCurrentSnapshot` timed out without the fix.

**Wrong guess.** Flipping, zeroing and truncating indexes on all nodes had passed a dozen times. A sound peer or the next trim always hid it.

**Left.** A segment cannot be made again, so [its damage is borne](N-stalls-beside-a-dead-member.md).
