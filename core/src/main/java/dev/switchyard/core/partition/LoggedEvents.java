package dev.switchyard.core.partition;

import dev.switchyard.core.block.BlockReader;

/** Hears each event that counts, once, with the log time at which it was accepted. */
@FunctionalInterface
public interface LoggedEvents {
    /**
     * Whatever the source, one tenant's events come in the order of their log times. Within one, its backfilled events keep
     * the log's order among themselves, and so do its others.
     */
    void events(long loggedS, boolean backfilled, BlockReader events);
}
