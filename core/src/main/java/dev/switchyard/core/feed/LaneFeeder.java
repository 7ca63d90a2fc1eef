package dev.switchyard.core.feed;

import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps one lane computing one partition, starting again from the ledger's cursor whenever a run goes wrong. */
final class LaneFeeder implements Feed.Sink {
    private static final long STUCK_RETRY_MS = 5_000;
    private static final long REJECTED_RETRY_MS = 500;

    private final Lane lane;
    private final int partition;
    private final Feed.Source source;
    private final FeedHost host;
    private @Nullable Feed feed;
    private @Nullable Worker worker;
    private @Nullable Handover handover;
    private long retryAtMs = Long.MIN_VALUE;
    private long computedS;
    private long throughS = Long.MAX_VALUE;
    private boolean hasReplayed;
    /** The tick after which the job got stuck, or -1. */
    private long stuckAfterS = -1;

    LaneFeeder(Lane lane, int partition, Feed.Source source, FeedHost host) {
        this.lane = lane;
        this.partition = partition;
        this.source = source;
        this.host = host;
    }

    void answered(long cursorS, List<Commit> offered) {
        Feed running = feed;
        if (running != null
                && offered.stream()
                        .anyMatch(chunk ->
                                chunk.attempt() == running.attempt() && chunk.last() && chunk.toS() > cursorS)) {
            // The ledger did not take it, so it will take none that follows.
            running.close();
            endHandover();
            feed = null;
            retryAtMs = host.nowMs() + REJECTED_RETRY_MS;
        }
        FeedHost.Shift shift = host.shiftAfter(cursorS, lane);
        if (shift.throughS() != throughS) {
            close();
            feed = null;
            worker = null;
            throughS = shift.throughS();
        }
        Worker ready = shift.worker();
        if (ready != null && (!ready.equals(worker) || (feed == null && host.nowMs() >= retryAtMs))) {
            start(ready, cursorS);
        } else if (feed != null) {
            feed.catchUp();
        }
    }

    private void start(Worker ready, long ledgerS) {
        long cursorS = host.replaysAll(lane) ? source.state().oldestS() : ledgerS;
        Checkpoint from = source.state().checkpointFor(cursorS);
        host.setUnfed(
                lane, from == null ? "the log no longer reaches back to " + Instant.ofEpochSecond(cursorS) : null);
        if (from != null) {
            worker = ready;
            computedS = cursorS;
            Feed old = feed;
            feed = new Feed(source, ready, new Task(lane, partition, cursorS, host.newAttempt(), null), this);
            if (old != null) {
                endHandover();
                handover = new Handover(old, ledgerS, host);
                old.redirect(handover);
            }
            feed.start(from);
        }
    }

    void applied(long previousIndex, long index, Bytes entry) {
        if (feed != null) {
            feed.applied(previousIndex, index, entry);
        }
        if (handover != null) {
            handover.applied(previousIndex, index, entry);
        }
    }

    @Override
    public void replayed() {
        hasReplayed = true;
        endHandover();
    }

    boolean hasReplayed() {
        return hasReplayed;
    }

    private void endHandover() {
        if (handover != null) {
            handover.end();
            handover = null;
        }
    }

    @Override
    public boolean hasRoom() {
        return host.hasRoom();
    }

    @Override
    public void flooded(String tenant) {
        host.holdBack(tenant);
    }

    @Override
    public void committed(Commit chunk) {
        if (handover != null && handover.isOvertakenBy(chunk)) {
            endHandover();
        }
        host.offer(chunk);
        computedS = chunk.toS();
        if (feed != null && chunk.last() && computedS >= throughS) {
            feed.close(); // It stays, so that no run starts before the ledger has answered.
        }
        if (computedS > stuckAfterS) {
            clearStuck();
        }
    }

    @Override
    public void failed(WorkerReport.@Nullable Stuck stuck) {
        feed = null;
        endHandover();
        if (stuck != null) {
            stuckAfterS = computedS;
            host.setStuck(lane, stuck);
            retryAtMs = host.nowMs() + STUCK_RETRY_MS;
        }
    }

    private void clearStuck() {
        if (stuckAfterS >= 0) {
            stuckAfterS = -1;
            host.setStuck(lane, null);
        }
    }

    void close() {
        if (feed != null) {
            feed.close();
        }
        endHandover();
        clearStuck();
        host.setUnfed(lane, null);
    }
}
