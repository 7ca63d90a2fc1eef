# The target of a move that was given up went on copying

**Seen** on twelve overloaded machines. A node that was no member of a log "pieced" its entries together every seven seconds, for over three minutes, and restarted its replica each time.

**Cause.** A replica that hears no leader and is not caught up fills its log from its peers' files, in case nobody can be elected without it. The target of a move that was given up hears no leader either.
Once it has been through the rejoin gate, it is caught up only at its peers' last entry, and in a busy group that has always moved on. So it read the log from its peers, and filled its own disk, for nothing.

**Fix.** A replica whose node is not in the newest configuration that anyone reports is not refilled, unless it has set files aside. Those may hold the entry that names it.

**Not explained.** `Strays` should have had that replica deleted after ten seconds, as it does in the test. The leader's log has no line of it, and the run kept no debug log.

**Test.** `StrayTest`.
