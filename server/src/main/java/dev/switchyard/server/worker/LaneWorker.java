package dev.switchyard.server.worker;

import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import org.jspecify.annotations.Nullable;

/** What computes one lane on this node, with one build. The supervisor's loop drives it; any thread may read it. */
interface LaneWorker {
    Build build();

    @Nullable
    WorkerProcess ready();

    /** Records, or with null clears, the event that the lane cannot get past in a log. */
    void setStuck(int partition, WorkerReport.@Nullable Stuck event);

    WorkerReport report();

    /** Starts or stops what is due. */
    default void look(long nowMs) {}

    /** Whether nothing will be due until it says that something has changed. */
    default boolean isSettled() {
        return true;
    }

    /** Once a second. It counts calls and not time, so that a paused machine is not taken for a silent worker. */
    default void watch() {}

    void stop();
}
