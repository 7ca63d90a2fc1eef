package dev.switchyard.core.ledger;

import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sealed windows. Only one thread writes, but any may read, and a read sees every write made before it. */
public interface SealedStore {
    /**
     * Stores one window, which has no header until all its rows are there. Writing it again changes nothing.
     *
     * @param position its place in the feed of changes; each is higher than the last
     * @param pages those that follow any of {@link #putAhead}
     */
    void put(Window window, long position, Bytes header, Source<Page> pages);

    /** Stores the next pages of a window whose {@link #put} is still to come. */
    void putAhead(Window window, Source<Page> pages);

    /**
     * As {@link #put}, but it may be finished later, on any thread.
     *
     * @param release run once the rows are no longer needed
     */
    default void seal(Window window, long position, Bytes header, Rows rows, Runnable release) {
        put(window, position, header, rows.pages(BucketSet.ALL));
        release.run();
    }

    @Nullable
    Bytes header(Window window);

    Rows rows(Window window);

    /** The header of the first stored window of that size from this one on; null if there is none. */
    @Nullable
    Bytes firstHeaderFrom(Window window);

    /** The headers of the stored windows whose position is above this one, in order of position. */
    List<Bytes> headersAfter(long position, int limit);

    void drop(WindowRun windows);

    /** Where adjustments are kept. A snapshot holds them with the windows. */
    SortedStore adjustments();
}
