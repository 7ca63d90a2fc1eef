# Two open stalls beside a dead member

A model that wrote none of the code found both, on three real nodes under load. Neither has a committed test.

**A full disk keeps a member out.** Kill A, wait 16 s, fill B's disk to the last byte, and start A. The cluster takes no events until B has room, and then recovers in about 2 s. Release 0.4 went on.
[Taking A back](../vote-out.md) needs B to write that it has withdrawn. A lead: keep room for that record beforehand, and overwrite it in place.

**A damaged segment of identities stops a log.** Found with `--retain-log 0` and `-Dswitchyard.mostIdentities=3000000`. Cut A's power, and wait until the others have trimmed. Flip a bit in an `ids-*` file of C's snapshot,
and restart B with an empty disk. The log was still stopped 90 s after A returned. C has the only copy of what A missed, and [unlike an index](damaged-index-stopped-a-log.md) a segment cannot be made again.
