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

    void look(long nowMs);

    void stop();
}
