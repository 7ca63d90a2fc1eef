package dev.switchyard.core.feed;

import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.worker.WorkerReport;
import org.jspecify.annotations.Nullable;

/** Hears from one run in a {@link Worker}, on any one thread. */
public interface RunListener {
    void committed(Commit chunk);

    /** While it has none, the rest of a long commit waits in the worker. */
    default boolean hasRoom() {
        return true;
    }

    /** The worker has finished with this many bytes of entries. */
    void credited(long bytes);

    void reachedMark();

    /** The tenant's events make too many rows. */
    default void flooded(String tenant) {}

    /** The run is over without having been closed. The event is given if it was to blame. */
    void ended(WorkerReport.@Nullable Stuck stuck);
}
