package dev.switchyard.core.feed;

import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.WorkerReport;
import org.jspecify.annotations.Nullable;

/** What the lanes of a leading partition need of their node. */
public interface FeedHost {
    /** The lane's worker, if it is ready. */
    @Nullable
    Worker want(Lane lane);

    /** @param throughS the tick of the last commit that the worker may make */
    record Shift(@Nullable Worker worker, long throughS) {}

    /** Who makes the lane's commits after that tick. Only after a restore is that another than the lane's worker. */
    default Shift shiftAfter(long cursorS, Lane lane) {
        return new Shift(want(lane), Long.MAX_VALUE);
    }

    /** Records, or with null clears, the event that a lane cannot get past. */
    void setStuck(Lane lane, WorkerReport.@Nullable Stuck stuck);

    /** Records, or with null clears, why a lane's worker can be given no run. */
    default void setUnfed(Lane lane, @Nullable String cause) {}

    /** Sends it to the ledger. */
    void offer(Commit chunk);

    /** While it has none, workers must not be fed. Any thread may ask. */
    boolean hasRoom();

    /** Has the tenant's events wait until the ledger has its rows. */
    default void holdBack(String tenant) {}

    long nowMs();

    long newAttempt();

    /** For fault tests: a run that starts now begins at the oldest retained entry, and sends all its commits again. */
    boolean replaysAll(Lane lane);
}
