package dev.switchyard.core.feed;

import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import org.jspecify.annotations.Nullable;

/** Has a worker compute a follower's log as it would a leader's, and drops what comes of it. It lives on the log's loop. */
public final class DryRun implements Feed.Sink {
    private final @Nullable Feed feed;

    /** It begins where a new leader's run would: at the last flush. */
    public DryRun(Feed.Source source, Worker worker, Lane lane, int partition, long flushS, long attempt) {
        long cursorS = source.state().timeS() / flushS * flushS;
        Checkpoint from = source.state().checkpointFor(cursorS);
        if (from == null) {
            feed = null;
        } else {
            feed = new Feed(source, worker, new Task(lane, partition, cursorS, attempt, null), this);
            feed.start(from);
        }
    }

    /** Passes on what the log has got since the last call. */
    public void feed() {
        if (feed != null) {
            feed.catchUp();
        }
    }

    public void close() {
        if (feed != null) {
            feed.close();
        }
    }

    @Override
    public boolean hasRoom() {
        return true;
    }

    @Override
    public void committed(Commit chunk) {}

    /** The log's leader meets the same event, and reports it. */
    @Override
    public void failed(WorkerReport.@Nullable Stuck stuck) {}
}
