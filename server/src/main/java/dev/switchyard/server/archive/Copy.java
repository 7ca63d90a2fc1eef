package dev.switchyard.server.archive;

import dev.switchyard.core.control.cluster.Archived;

/** One try at keeping a group's part of the archive up to date. It ends with its first exception. */
interface Copy {
    /** Does a little, and returns false if there is no more to do just now. */
    boolean step();

    /** As in {@link Archived}. */
    long sinceS();

    long throughS();
}
