package dev.switchyard.core.backfill;

import dev.switchyard.core.block.EventRange;

/**
 * Consecutive backfilled events of a log. Only those of a single entry can end inside it, since the ledger's cursor can
 * say no more.
 *
 * @param from the serial of their first entry
 * @param through that of their last
 * @param range where they begin in the first, and end in the last
 */
record Share(long from, long through, EventRange range, long events) {
    boolean canGoOnWith(Share next) {
        return next.range.isOpen() || next.through == from;
    }

    Share plus(Share next) {
        return new Share(from, next.through, new EventRange(range.from(), next.range.until()), events + next.events);
    }
}
